//go:build linux

package server

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

const (
	// outcomesFile maps each URL that a fixture's load wrote to the SHA-256 hashes that it may have: that
	// of its last acknowledged write, and those of later attempts. An empty hash means no file.
	outcomesFile = "outcomes.json"

	loadClientCount = 32
	loadDuration    = 400 * time.Millisecond
)

// delaySyncs lets a crash interrupt seals.
func delaySyncs(config *node.Config) {
	config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		isSync := op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
		if isSync && strings.Contains(op.Path, "/blobs/") {
			time.Sleep(rand.N(10 * time.Millisecond))
		}
		return nil
	}))
}

// generateWrite returns a delete, or a save of shared, large or small content.
func generateWrite() (method, body, hash string) {
	switch choice := rand.IntN(20); {
	case choice < 4:
		return "DELETE ", "", ""
	case choice < 9:
		body = fmt.Sprint("shared ", rand.IntN(3))
	case choice < 10:
		body = strings.Repeat(fmt.Sprintf("%016x", rand.Uint64()), 70_000)
	default:
		body = fmt.Sprint("unique ", rand.Uint64())
	}
	return "PUT ", body, hashContent(body)
}

// crashUnderLoad returns what a power cut of all nodes leaves while clients write, and outcomesFile.
func crashUnderLoad(cluster *nodetest.Cluster, c caller) (disks []*vfs.MemFS, encodedOutcomes []byte) {
	// The delay spreads the saves over all their steps, and lets some replicas lag.
	cluster.Network.SetFaults(rpctest.Faults{MinDelay: 2 * time.Millisecond, MaxDelay: 8 * time.Millisecond})
	var mu sync.Mutex
	outcomes := map[string][]string{}
	recordWrite := func(target, hash string, isAcknowledged bool) {
		mu.Lock()
		defer mu.Unlock()
		if isAcknowledged {
			outcomes[target] = nil
		} else if outcomes[target] == nil {
			outcomes[target] = []string{""}
		}
		outcomes[target] = append(outcomes[target], hash)
	}
	var clients sync.WaitGroup
	var isStopped atomic.Bool
	defer clients.Wait()
	defer isStopped.Store(true)
	for client := range loadClientCount {
		clients.Go(func() {
			for !isStopped.Load() {
				target := fmt.Sprintf("/v1/files/load/%d-%d", client, rand.IntN(2))
				method, body, hash := generateWrite()
				recordWrite(target, hash, false)
				recordWrite(target, hash, c.sendRequest(method+target, body).Code < http.StatusMultipleChoices)
			}
		})
	}
	time.Sleep(loadDuration)
	synctest.Wait()
	for _, disk := range cluster.Disks {
		disks = append(disks, disk.CrashClone(vfs.CrashCloneCfg{}))
	}
	mu.Lock()
	defer mu.Unlock()
	encodedOutcomes, err := json.Marshal(outcomes)
	require.NoError(c.t, err)
	return disks, encodedOutcomes
}

// verifyOutcomes checks the files of the load, if the fixture in directory had one.
func verifyOutcomes(c caller, directory string) {
	encoded, err := os.ReadFile(filepath.Join(directory, outcomesFile))
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	var outcomes map[string][]string
	require.NoError(c.t, errors.Join(err, json.Unmarshal(encoded, &outcomes)))
	require.NotEmpty(c.t, outcomes)
	for target, expectedHashes := range outcomes {
		var hash string
		if response := c.sendRequest("GET "+target, ""); response.Code != http.StatusNotFound {
			hash = hashContent(response.Body.String())
		}
		require.Contains(c.t, expectedHashes, hash, target)
	}
}
