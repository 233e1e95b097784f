package node_test

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

// maxHealthyLatency is one attempt of the router. It exceeds the longest wait for a full outbox.
const maxHealthyLatency = 4 * time.Second

// messageCounter is a slog.Handler that counts the records with each message.
type messageCounter struct {
	mu     sync.Mutex
	counts map[string]int
}

func (c *messageCounter) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelInfo
}
func (c *messageCounter) WithAttrs([]slog.Attr) slog.Handler { return c }
func (c *messageCounter) WithGroup(string) slog.Handler      { return c }

func (c *messageCounter) Handle(_ context.Context, record slog.Record) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.counts[record.Message]++
	return nil
}

func (c *messageCounter) getCount(message string) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.counts[message]
}

// runBuildClient saves one build after another until end, and deletes each soon afterwards. Its range thus splits
// at the front and merges behind. It also sends a delete into that emptied part, where shards are frozen.
func runBuildClient(t *testing.T, files *volume.Volume, prefix string, end time.Time) {
	const fileCount, keptBuildCount = 24, 4
	formatPath := func(build, file int) core.Path { return core.Path(fmt.Sprintf("%s/%04d/%02d", prefix, build, file)) }
	checkLatency := func(operation string, start time.Time) {
		assert.Less(t, time.Since(start), maxHealthyLatency, "%s under %s", operation, prefix)
	}
	for build := keptBuildCount; time.Now().Before(end) && !t.Failed(); build++ {
		puts, deletes := make([]volume.BufferedPut, fileCount), make([]volume.DeleteRequest, fileCount)
		for file := range fileCount {
			puts[file].Path, puts[file].Data = formatPath(build, file), []byte{byte(file)}
			deletes[file].Path = formatPath(build-keptBuildCount, file)
		}
		start := time.Now()
		for _, outcome := range files.PutAll(t.Context(), puts) {
			assert.NoError(t, outcome.Err)
		}
		checkLatency("save", start)

		start = time.Now()
		for _, err := range files.DeleteAll(t.Context(), deletes) {
			if build >= 2*keptBuildCount {
				assert.NoError(t, err)
			}
		}
		checkLatency("delete", start)

		for range 10 {
			start = time.Now()
			absent := volume.DeleteRequest{Path: formatPath(rand.IntN(build), fileCount)}
			assert.ErrorIs(t, files.Delete(t.Context(), absent), core.ErrNotFound)
			checkLatency("delete of an absent path", start)
			time.Sleep(50 * time.Millisecond)
		}
	}
}

func TestNoRequestFailsOrStallsDuringSplitsMergesAndMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration = 24 * time.Second
		messages := &messageCounter{counts: map[string]int{}}
		cluster := nodetest.Start(t, 4, func(config *node.Config) {
			config.Logger = slog.New(messages)
			config.Balance.SplitRows, config.Balance.CheckInterval = 80, 500*time.Millisecond
			config.Shard.MaxOutboxRows = 16
		})
		cluster.Network.SetFaults(rpctest.Faults{MinDelay: time.Millisecond, MaxDelay: 3 * time.Millisecond})
		var clients sync.WaitGroup
		for position, coordinator := range cluster.Nodes[:3] {
			clients.Go(func() { runBuildClient(t, coordinator.Volume, fmt.Sprint(position), time.Now().Add(duration)) })
		}
		time.Sleep(duration / 3)
		cluster.AddNode()
		time.Sleep(duration / 3)
		assert.NoError(t, cluster.Nodes[0].DrainMember(t.Context(), cluster.Nodes[3].ID()))
		clients.Wait()

		for _, message := range []string{"split", "merged", "installed snapshot"} {
			require.GreaterOrEqual(t, messages.getCount(message), 5, "records with the message %q", message)
		}
	})
}
