package simulation

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/background/maintenance"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/database"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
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
	for core.Sleep(ctx, monitorInterval) {
		s.startCheck(func(ctx context.Context, n *node.Node) error { return s.checkLink(ctx, n, choose(s.paths...)) })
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
	dangling, _ := maintenance.FindDanglingRefs(ctx, n.Router, []shard.Record[core.File]{
		{Row: shard.Row{Key: shard.Key(path)}, Value: file},
	})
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

// checkEntry requires that an entry lists no removed node, and only blobs that exist.
func (s *simulation) checkEntry(ctx context.Context, client *index.Client, fingerprint core.Fingerprint) error {
	removedBeforeLookup := s.removedNodes
	entry, err := client.Lookup(ctx, fingerprint)
	for _, replica := range entry.Replicas {
		if slices.Contains(removedBeforeLookup, replica.Node) {
			s.reportLoss("an entry lists a removed node: %s on %s", fingerprint, replica.Node)
		}
	}
	for _, i := range s.instances {
		for _, replica := range entry.Replicas {
			if !i.hasLostBlob(replica, fingerprint) {
				continue
			}
			if current, _ := client.Lookup(ctx, fingerprint); slices.Contains(current.Replicas, replica) {
				s.reportLoss("an entry lists a lost blob: %s of %s on %s", replica.Blob, fingerprint, i.name)
			}
		}
	}
	return err
}

// hasLostBlob reports whether replica belongs on the instance and is missing without an injected cause.
func (i *instance) hasLostBlob(replica core.Location, fingerprint core.Fingerprint) bool {
	defer scheduler.SwapProcess(scheduler.SwapProcess(nil))
	p := i.process
	if i == i.victim || i.twin != nil || p == nil || p.node == nil || p.node.ID() != replica.Node {
		return false
	}
	return blob.IsLost(i.callNode(func(_ context.Context, n *node.Node) error {
		if p.isClosing {
			return nil
		}
		return n.Blobs.CheckPresence(blob.Key{Fingerprint: fingerprint, ID: replica.Blob})
	}))
}

// checkDurability requires that members on two machines would have the content of a save that is being
// acknowledged, if all lost their power now. What happened to a disk after start is excused.
func (s *simulation) checkDurability(file core.File, start time.Time) {
	if file.Size == 0 {
		return
	}
	defer scheduler.SwapProcess(scheduler.SwapProcess(nil))
	isDurable := s.hasTwoHolders(file.Fingerprint, start)
	s.startCheck(func(ctx context.Context, n *node.Node) error {
		if !isDurable && isStillLinked(ctx, n, file) {
			s.reportLoss("an acknowledged save is not on two machines: path %s, write %s", file.Path, toValue(file))
		}
		return nil
	})
}

// holder is the durable state of a disk, and where it was at that time.
type holder struct {
	image   vfs.FS
	node    core.NodeID
	machine *machine
}

// hasTwoHolders reports whether two distinct members on distinct machines have the content.
func (s *simulation) hasTwoHolders(fingerprint core.Fingerprint, start time.Time) bool {
	var candidates, holders []holder
	isVictimExcused := s.hasBitRot || !s.lastLossAt.Before(start)
	if isVictimExcused {
		holders = append(holders, holder{})
	}
	for _, i := range s.instances {
		isRemoved := slices.Contains(s.removedNodes, i.disk.node)
		if i == s.victim && isVictimExcused || i.disk.hasDamagedMetadata || isRemoved {
			continue
		}
		candidate := holder{i.disk.files.CrashClone(vfs.CrashCloneCfg{}), i.disk.node, i.machine}
		if i.movedAt.After(start) {
			candidate.machine = &machine{}
		}
		candidates = append(candidates, candidate)
	}
	// Every pair counts: a twin shares its node with one holder, and may share its machine with another.
	for _, candidate := range candidates {
		if !s.hasContent(candidate.image, fingerprint) {
			continue
		}
		isIndependent := func(other holder) bool { return other.node != candidate.node && other.machine != candidate.machine }
		if slices.ContainsFunc(holders, isIndependent) {
			return true
		}
		holders = append(holders, candidate)
	}
	return false
}

// hasContent recovers the blob store in image and reports whether it has a blob of fingerprint.
func (s *simulation) hasContent(image vfs.FS, fingerprint core.Fingerprint) bool {
	logger, config := slog.New(slog.DiscardHandler), s.tunables
	config.Database.FS, config.Database.Directory, config.Database.Logger = image, metadataDirectory, logger
	db := must(database.Open(config.Database))
	config.Blob.FS, config.Blob.Directory, config.Blob.Logger, config.Blob.DB = image, blobDirectory, logger, db
	store := must(blob.Open(config.Blob))
	if store.IsRescanning() { // which is part of the recovery
		must(0, store.WaitForAdoption(context.Background()))
	}
	infos := must(store.Scan(blob.Key{Fingerprint: fingerprint}, 100))
	isPresent := slices.ContainsFunc(infos, func(info blob.Info) bool {
		return info.Key.Fingerprint == fingerprint && store.CheckPresence(info.Key) == nil
	})
	return must(isPresent, errors.Join(store.Close(), db.Close()))
}
