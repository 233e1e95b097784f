package simulation

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/background/maintenance"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	storage "github.com/wutong-build/dedupvol/internal/storage/disk"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/simulation/scheduler"
)

// The checks in this file run during the faults. Each finds something missing, and then asks whether
// the record that needs it still exists. IDs are never reused, so it then existed all the time.

const (
	monitorInterval = 300 * time.Millisecond
	// durabilityCheckRate is the fraction of saves whose disks are recovered, which is expensive.
	durabilityCheckRate = 0.05
)

func (s *simulation) monitorInvariants(ctx context.Context) {
	go func() { _ = s.instances[0].callNode(checkInventorySums) }() // The leaders maintain the sums from now on.
	for core.Sleep(ctx, monitorInterval) {
		s.startCheck(func(ctx context.Context, n *node.Node) error { return s.checkLink(ctx, n, choose(s.paths...)) })
		// A leader keeps the sums that checkPrefixes verifies only after a query.
		s.startCheck(func(ctx context.Context, n *node.Node) error {
			_, err := namespace.NewClient(n.Router).PollUsage(ctx, core.Policies{{}})
			return err
		})
	}
}

// startCheck runs check on any node. If it fails to get an answer, it has shown nothing.
func (s *simulation) startCheck(check nodeFunction) {
	go func() { _ = s.callAnyNode(check) }()
}

func isStillLinked(ctx context.Context, n *node.Node, file core.File) bool {
	current, err := n.Volume.Stat(ctx, file.Path)
	return err == nil && current.Ref == file.Ref
}

// checkLink requires that the link at path has its ref, and checks its entry.
func (s *simulation) checkLink(ctx context.Context, n *node.Node, path core.Path) error {
	file, err := n.Volume.Stat(ctx, path)
	if err != nil || file.Size == 0 {
		return err
	}
	client := index.NewClient(n.Router)
	_, err = client.Lookup(ctx, file.Fingerprint)
	if errors.Is(err, core.ErrContentMissing) && isStillLinked(ctx, n, file) {
		s.reportLoss("a link has no entry: path %s, write %s", path, toValue(file))
	}
	refs := maintenance.ListLinkedRefs([]fsm.Record[core.File]{{Row: fsm.Row{Key: shard.Key(getStoredPath(n, path))}, Value: file}})
	dangling, _ := maintenance.FindDanglingRefs(ctx, n.Router, refs)
	if len(dangling) > 0 {
		s.reportLoss("a link has neither a ref nor a queued acquisition: path %s, write %s", path, toValue(file))
	}
	return s.checkEntry(ctx, client, file.Fingerprint)
}

// checkContent requires that the content at path is not reported as missing.
func (s *simulation) checkContent(ctx context.Context, n *node.Node, path core.Path) error {
	file, err := n.Volume.Stat(ctx, path)
	if err != nil {
		return err
	}
	err = n.Volume.CheckContent(ctx, file.Fingerprint)
	if errors.Is(err, core.ErrContentMissing) && isStillLinked(ctx, n, file) {
		s.reportLoss("linked content is reported as missing: path %s: %v", path, err)
	}
	return err
}

// checkEntry requires that an entry lists no removed node, and only placeholders and blobs that exist.
func (s *simulation) checkEntry(ctx context.Context, client *index.Client, fingerprint core.Fingerprint) error {
	removedBeforeLookup := s.removedNodes
	entry, err := client.Lookup(ctx, fingerprint)
	for _, location := range entry.ListLocations() {
		if slices.Contains(removedBeforeLookup, location.Node) {
			s.reportLoss("an entry lists a removed node: %s on %s", fingerprint, location.Node)
		}
	}
	for _, i := range s.instances {
		for _, location := range entry.ListLocations() {
			if location.IsPlaceholder() || !i.hasLostBlob(location, entry.ToContent(fingerprint)) {
				continue
			}
			if current, _ := client.Lookup(ctx, fingerprint); slices.Contains(current.ListLocations(), location) {
				s.reportLoss("an entry lists a lost blob: %s of %s on %s", location.Blob, fingerprint, i.name)
			}
		}
	}
	return err
}

// hasLostBlob reports whether location belongs on the instance and is missing or wrong without an injected cause.
func (i *instance) hasLostBlob(location core.Location, stored core.Content) bool {
	defer scheduler.SwapProcess(scheduler.SwapProcess(nil))
	p := i.process
	if i == i.victim || i.twin != nil || p == nil || p.node == nil || p.node.ID() != location.Node {
		return false
	}
	return blob.IsLost(i.callNode(func(_ context.Context, n *node.Node) error {
		if p.isClosing {
			return nil
		}
		key := blob.Key{Fingerprint: stored.Fingerprint, ID: location.Blob}
		err := n.Blobs.CheckPresence(key)
		hasInjectedCause := func(status storage.Status) bool { return isInjected(status.Reason) }
		if errors.Is(err, storage.ErrOffline) && slices.ContainsFunc(n.Blobs.ListDisks(), hasInjectedCause) {
			return nil
		}
		if err != nil || slices.Contains(stored.Replicas, location) {
			return err
		}
		return checkFragment(n, key, stored.Encoding, slices.Index(stored.Encoding.Fragments, location))
	}))
}
