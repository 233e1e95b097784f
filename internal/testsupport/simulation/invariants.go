package simulation

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/database"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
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
func (s *simulation) startCheck(check func(context.Context, *node.Node) error) {
	go func() { _ = choose(s.hosts...).callNode(check) }()
}

func isStillLinked(ctx context.Context, n *node.Node, file core.File) bool {
	current, err := n.Volume.Stat(ctx, file.Path)
	return err == nil && current.Ref == file.Ref
}

// checkLink requires that the link at path has its ref, and its entry all the blobs that it lists.
func (s *simulation) checkLink(ctx context.Context, n *node.Node, path core.Path) error {
	file, err := n.Volume.Stat(ctx, path)
	if err != nil || file.Size == 0 {
		return err
	}
	client := index.NewClient(n.Router)
	missing, _ := client.FindMissingRefs(ctx, []index.Ref{{Fingerprint: file.Fingerprint, ID: file.Ref, Path: path}})
	if len(missing) > 0 && isStillLinked(ctx, n, file) {
		s.reportViolation("a link has no ref: path %s, write %s", path, toValue(file))
	}
	entry, err := client.Lookup(ctx, file.Fingerprint)
	for _, h := range s.hosts {
		for _, replica := range entry.Replicas {
			if !h.hasLostBlob(replica, file.Fingerprint) {
				continue
			}
			if current, _ := client.Lookup(ctx, file.Fingerprint); slices.Contains(current.Replicas, replica) {
				s.reportViolation("an entry lists a lost blob: %s of %s on %s", replica.Blob, file.Fingerprint, h.name)
			}
		}
	}
	return err
}

// hasLostBlob reports whether replica belongs on the host and is missing without an injected cause.
func (h *host) hasLostBlob(replica core.Location, fingerprint core.Fingerprint) bool {
	defer scheduler.SwapProcess(scheduler.SwapProcess(nil))
	p := h.process
	if h == h.victim || p == nil || p.node == nil || p.node.ID() != replica.Node {
		return false
	}
	return blob.IsLost(h.callNode(func(_ context.Context, n *node.Node) error {
		if p.isClosing {
			return nil
		}
		return n.Blobs.CheckPresence(blob.Key{Fingerprint: fingerprint, ID: replica.Blob})
	}))
}

// checkDurability requires that two hosts would have the content of a save that is being
// acknowledged, if all lost their power now. Damage that the save could not have noticed is excused.
func (s *simulation) checkDurability(file core.File, start time.Time) {
	if file.Size == 0 || !drawBool(durabilityCheckRate) {
		return
	}
	defer scheduler.SwapProcess(scheduler.SwapProcess(nil))
	var images []*vfs.MemFS
	holderCount := 0
	for _, h := range s.hosts {
		if h.hasBitRot || h.replacedAt.After(start) {
			holderCount++
		} else {
			images = append(images, h.files.CrashClone(vfs.CrashCloneCfg{}))
		}
	}
	for _, image := range images {
		if holderCount < index.MinReplicaCount && s.hasContent(image, file.Fingerprint) {
			holderCount++
		}
	}
	s.startCheck(func(ctx context.Context, n *node.Node) error {
		if holderCount < index.MinReplicaCount && isStillLinked(ctx, n, file) {
			s.reportViolation("an acknowledged save is not durable on two hosts: path %s, write %s", file.Path, toValue(file))
		}
		return nil
	})
}

// hasContent recovers the blob store in image and reports whether it has a blob of fingerprint.
func (s *simulation) hasContent(image vfs.FS, fingerprint core.Fingerprint) bool {
	logger, config := slog.New(slog.DiscardHandler), s.tunables
	config.Database.FS, config.Database.Directory, config.Database.Logger = image, metadataDirectory, logger
	db := must(database.Open(config.Database))
	config.Blob.FS, config.Blob.Directory, config.Blob.Logger, config.Blob.DB = image, blobDirectory, logger, db
	store := must(blob.Open(config.Blob))
	isPresent := slices.ContainsFunc(must(store.Scan(blob.Key{Fingerprint: fingerprint}, 100)), func(info blob.Info) bool {
		return info.Key.Fingerprint == fingerprint && store.CheckPresence(info.Key) == nil
	})
	return must(isPresent, errors.Join(store.Close(), db.Close()))
}
