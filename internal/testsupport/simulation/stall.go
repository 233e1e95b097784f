package simulation

import (
	"bytes"
	"context"
	"crypto/sha256"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/history"
)

const (
	stalledSaveCount = 6
	// maxStepsBeforeStall covers the first three calls of a save.
	maxStepsBeforeStall = 6
)

// stall suspends the goroutines of one request, as a scheduler may, while the rest of its node runs.
// It counts the request's calls and does not inspect them, so it assumes no order of a save's steps.
type stall struct {
	remainingStepCount int
	released           <-chan struct{}
}

type stallKey struct{}

func waitIfStalled(ctx context.Context) {
	if s, ok := ctx.Value(stallKey{}).(*stall); ok {
		if s.remainingStepCount--; s.remainingStepCount < 0 {
			<-s.released
		}
	}
}

// stalledSave is a save that waits at a random step.
type stalledSave struct {
	path    core.Path
	content []byte
}

// stallSavesDuring starts saves, runs event while they are stalled, and waits for their outcomes.
func (s *simulation) stallSavesDuring(event func([]stalledSave)) {
	var saves []stalledSave
	var running sync.WaitGroup
	released := make(chan struct{})
	for range stalledSaveCount {
		save := stalledSave{choose(s.paths...), choose(s.contents...)}
		if drawBool(0.7) {
			save.content = s.createContent(1 + rand.IntN(2*blockSize))
		}
		saves = append(saves, save)
		ctx := context.WithValue(context.Background(), stallKey{}, &stall{rand.IntN(maxStepsBeforeStall), released})
		running.Go(func() { s.runStalledSave(ctx, save) })
	}
	time.Sleep(200 * time.Millisecond)
	event(saves)
	close(released)
	running.Wait()
}

// runStalledSave checks an acknowledged save at once, before another write replaces its link.
func (s *simulation) runStalledSave(ctx context.Context, save stalledSave) {
	request, target := s.drawWrite(history.Put, save.path, sha256.Sum256(save.content))
	put := volume.PutRequest{Target: target, Body: bytes.NewReader(save.content), Size: int64(len(save.content))}
	finish, coordinator, start := s.recorder.BeginOperation(request), choose(s.instances...), time.Now()
	err := coordinator.callNodeWithTimeout(ctx, time.Minute, func(ctx context.Context, n *node.Node) error {
		result, err := n.Volume.Put(ctx, put)
		if err == nil {
			s.checkDurability(result.File, start)
			s.startCheck(func(ctx context.Context, n *node.Node) error { return s.checkLink(ctx, n, save.path) })
		}
		return err
	})
	s.logger.Info("stalled write", "at", coordinator.name, "request", request, "error", err)
	finish(classifyError(err), history.Value{})
}

// splitDuringSaves resumes saves after their refs and blobs were fenced and the fencing shards split.
func splitDuringSaves(i *instance) {
	i.stallSavesDuring(func(saves []stalledSave) {
		time.Sleep(3 * i.tunables.EpochInterval)
		i.splitShard(shard.Index, index.EncodeKey(sha256.Sum256(choose(saves...).content)))
		i.splitShard(shard.Namespace, shard.Key(choose(saves...).path))
	})
}

// splitShard tries once to make key the first of a shard, as the balancer may at any time.
func (s *simulation) splitShard(kind shard.Kind, key shard.Key) {
	for _, i := range s.instances {
		p := i.process
		_ = i.callNode(func(ctx context.Context, n *node.Node) error {
			descriptor, _ := n.Router.Map().Lookup(kind, key)
			leader := p.leaders[descriptor.ID]
			if leader == nil || p.isClosing || !leader.GetStatus().IsLeader {
				return nil
			}
			return leader.Split(ctx, key)
		})
	}
}
