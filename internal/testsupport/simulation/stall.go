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
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/history"
	"github.com/wutong-build/dedupvol/internal/testsupport/simulation/stall"
)

const (
	stalledSaveCount = 6
	stalledReadCount = 3
)

// save is one operation of the history. With an idempotency key, it may be sent more than once.
type save struct {
	target  volume.Target
	content []byte
	// finish records the outcome, and is nil afterwards.
	finish func(history.Outcome, history.Value)
}

func (s *simulation) beginSave(path core.Path, content []byte) *save {
	request, target := s.drawWrite(history.Put, path, sha256.Sum256(content))
	return &save{target: target, content: content, finish: s.recorder.BeginOperation(request)}
}

func (s *simulation) sendSave(ctx context.Context, sent *save) {
	s.sendSaveTo(ctx, choose(s.instances...), sent)
}

// sendSaveTo checks an acknowledged save at once, before another write replaces its link. It returns the file,
// which is zero after a failure.
func (s *simulation) sendSaveTo(ctx context.Context, coordinator *instance, sent *save) (saved core.File) {
	put := volume.PutRequest{Target: sent.target, Body: bytes.NewReader(sent.content), Size: int64(len(sent.content))}
	start := time.Now()
	err := coordinator.callNodeWithTimeout(ctx, time.Minute, func(ctx context.Context, n *node.Node) error {
		result, err := n.Volume.Put(ctx, put)
		if err == nil {
			saved = result.File
			s.checkDurability(result.File, start)
			s.startCheck(func(ctx context.Context, n *node.Node) error { return s.checkLink(ctx, n, put.Path) })
		}
		return err
	})
	s.logger.Info("write", "at", coordinator.name, "target", sent.target, "error", err)
	outcome := classifyError(err)
	isFinal := put.Idempotency.Key == "" || outcome != history.Refused && outcome != history.Unknown
	if isFinal && sent.finish != nil {
		sent.finish(outcome, history.Value{})
		sent.finish = nil
	}
	return saved
}

// stallSavesDuring starts saves, runs event while they are stalled, and waits for their outcomes.
// They have idempotency keys unless keyLifetime is zero.
func (s *simulation) stallSavesDuring(keyLifetime time.Duration, event func([]*save)) {
	var saves []*save
	var running sync.WaitGroup
	released := make(chan struct{})
	for range stalledSaveCount {
		content := choose(s.contents...)
		if drawBool(0.7) {
			content = s.createContent(1 + rand.IntN(2*blockSize))
		}
		stalled := s.beginSave(choose(s.paths...), content)
		if keyLifetime > 0 {
			stalled.target.Idempotency.Key = stalled.target.Attributes.Metadata[tagKey]
			stalled.target.Idempotency.Expires = core.NewTimestamp(time.Now().Add(keyLifetime))
		}
		saves = append(saves, stalled)
		running.Go(func() { s.sendSave(stall.NewContext(context.Background(), released), stalled) })
	}
	time.Sleep(200 * time.Millisecond)
	event(saves)
	close(released)
	running.Wait()
}

// retryDuringSaves resumes saves after their retries were acknowledged and their keys have expired.
func retryDuringSaves(i *instance) {
	i.stallSavesDuring(2*time.Second, func(saves []*save) {
		for _, stalled := range saves {
			go i.sendSave(context.Background(), stalled)
		}
		time.Sleep(drawDuration(4*time.Second, 13*time.Second))
	})
}

// overwriteDuringReads resumes reads and copies after the content that they have found was reclaimed.
func overwriteDuringReads(i *instance) {
	path, released := choose(i.paths...), make(chan struct{})
	i.sendSave(context.Background(), i.beginSave(path, i.createContent(1+rand.IntN(4*blockSize))))
	var running sync.WaitGroup
	for range stalledReadCount {
		running.Go(func() {
			_ = i.runRead(path, func(ctx context.Context, n *node.Node) (core.File, error) {
				return i.downloadFile(stall.NewContext(ctx, released), n, path)
			})
		})
		running.Go(func() { i.runStalledCopy(path, released) })
	}
	time.Sleep(50 * time.Millisecond)
	_ = i.putFile(path) // The history holds the outcomes.
	time.Sleep(4 * i.tunables.EpochInterval)
	close(released)
	running.Wait()
}

// runStalledCopy waits just after it has resolved source, a step that a random stall seldom draws.
func (s *simulation) runStalledCopy(source core.Path, released <-chan struct{}) {
	copyFile := func(ctx context.Context, n *node.Node) error {
		request, finish := s.beginCopy(choose(s.paths...))
		_, err := n.Volume.Copy(ctx, source, func(file core.File) (volume.Target, error) {
			<-released
			return request.ChooseTarget(file)
		})
		finish(err)
		return err
	}
	_ = choose(s.instances...).callNodeWithTimeout(context.Background(), time.Minute, copyFile) // The history has it.
}

// reclaimDuringSaves resumes saves of a duplicate after the content that they have found was reclaimed.
func reclaimDuringSaves(i *instance) {
	path, content, released := choose(i.paths...), i.createContent(1+rand.IntN(blockSize)), make(chan struct{})
	i.sendSave(context.Background(), i.beginSave(path, content))
	var running sync.WaitGroup
	if leader := i.findLeader(shard.Index, index.EncodeKey(sha256.Sum256(content))); leader != nil && drawBool(0.5) {
		time.Sleep(i.tunables.EpochInterval / 2) // The followers apply the entry, and then answer for the leader.
		running.Go(func() { leader.pauseProcess(80 * time.Millisecond) })
	}
	for range stalledSaveCount {
		stalled := i.beginSave(path, content)
		running.Go(func() { i.sendSave(stall.NewContext(context.Background(), released), stalled) })
	}
	time.Sleep(100 * time.Millisecond)
	i.sendSave(context.Background(), i.beginSave(path, i.createContent(1+rand.IntN(blockSize))))
	time.Sleep(time.Duration(choose(2, 6)) * i.tunables.EpochInterval)
	close(released)
	running.Wait()
}

// moveReplicasConcurrently resumes the move of one blob after that of another has finished, as when
// two full nodes rebalance the same content.
func moveReplicasConcurrently(i *instance) {
	_ = i.callNode(func(ctx context.Context, n *node.Node) error {
		file, err := n.Volume.Stat(ctx, choose(i.paths...))
		if err != nil {
			return err
		}
		entry, err := index.NewClient(n.Router).Lookup(ctx, file.Fingerprint)
		locations := entry.ListLocations()
		if len(locations) < redundancy.MinReplicaCount {
			return err
		}
		fingerprints, released := []core.Fingerprint{file.Fingerprint}, make(chan struct{})
		var stalled sync.WaitGroup
		defer stalled.Wait()
		defer close(released)
		stalled.Go(func() { n.Repairer.RepairAll(stall.NewContext(ctx, released), fingerprints, locations[0].Node) })
		time.Sleep(100 * time.Millisecond)
		n.Repairer.RepairAll(ctx, fingerprints, locations[1].Node)
		return nil
	})
}

// splitDuringSaves resumes saves after their epochs were fenced and the fencing shards split.
func splitDuringSaves(i *instance) {
	i.stallSavesDuring(0, func(saves []*save) {
		time.Sleep(3 * i.tunables.EpochInterval)
		i.splitShard(shard.Index, index.EncodeKey(sha256.Sum256(choose(saves...).content)))
		i.splitShard(shard.Namespace, shard.Key(choose(saves...).target.Path))
	})
}

// findLeader returns an instance that leads the shard of key, or nil.
func (s *simulation) findLeader(kind shard.Kind, key shard.Key) *instance {
	for _, i := range s.instances {
		if n := i.getNode(); n != nil {
			descriptor, _ := n.Router.Map().Lookup(kind, key)
			if leader := i.process.leaders[descriptor.ID]; leader != nil && leader.GetStatus().IsLeader {
				return i
			}
		}
	}
	return nil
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
