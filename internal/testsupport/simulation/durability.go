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
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/testsupport/simulation/scheduler"
)

// checkDurability requires that the content of a save that is being acknowledged would survive the loss of
// any machine or member, if all lost their power now. What happened to a disk after start is excused.
func (s *simulation) checkDurability(file core.File, start time.Time) {
	if file.Size == 0 || !s.twoHostsLostAt.Before(start) {
		return
	}
	defer scheduler.SwapProcess(scheduler.SwapProcess(nil))
	isDurable := s.isDurable(file.Fingerprint, start)
	s.startCheck(func(ctx context.Context, n *node.Node) error {
		if !isDurable && isStillLinked(ctx, n, file) {
			s.reportLoss("an acknowledged save depends on one machine: path %s, write %s", file.Path, toValue(file))
		}
		return nil
	})
}

// holder is the durable state of a disk, and where it was at that time.
type holder struct {
	image   vfs.FS
	node    core.NodeID
	machine *machine
	blobs   []blobIdentity
}

// blobIdentity says what a blob contributes to a read. All replicas have the same one.
type blobIdentity struct {
	encoding                 core.EncodingID
	dataCount, fragmentIndex int
}

var replicaIdentity = blobIdentity{dataCount: 1}

// isDurable judges by the disks alone, and not by the index. It ignores those of excludedNodes.
func (s *simulation) isDurable(fingerprint core.Fingerprint, start time.Time, excludedNodes ...core.NodeID) bool {
	var holders []holder
	candidates, isVictimExcused := s.cloneDisks(start)
	candidates = slices.DeleteFunc(candidates, func(candidate holder) bool { return slices.Contains(excludedNodes, candidate.node) })
	if isVictimExcused {
		holders = append(holders, holder{blobs: []blobIdentity{replicaIdentity}})
	}
	for _, candidate := range candidates {
		candidate.blobs = s.recoverBlobs(candidate.image, fingerprint)
		if holders = append(holders, candidate); survivesAnyLoss(holders) {
			return true
		}
	}
	return false
}

// cloneDisks returns the disks that have not been damaged since start, without their blobs.
func (s *simulation) cloneDisks(start time.Time) (clones []holder, isVictimExcused bool) {
	isVictimExcused = s.hasBitRot || !s.lastLossAt.Before(start)
	for _, i := range s.instances {
		isRemoved := slices.Contains(s.removedNodes, i.disk.node)
		if i == s.victim && isVictimExcused || i.disk.hasDamagedMetadata || isRemoved {
			continue
		}
		clone := holder{image: i.disk.files.CrashClone(vfs.CrashCloneCfg{}), node: i.disk.node, machine: i.machine}
		if i.movedAt.After(start) {
			clone.machine = &machine{}
		}
		clones = append(clones, clone)
	}
	return clones, isVictimExcused
}

// survivesAnyLoss tries both each machine and each node, because a twin has its node on two machines.
func survivesAnyLoss(holders []holder) bool {
	return !slices.ContainsFunc(holders, func(lost holder) bool {
		return !isReadableWithout(holders, func(other holder) bool { return other.node == lost.node }) ||
			!isReadableWithout(holders, func(other holder) bool { return other.machine == lost.machine })
	})
}

func isReadableWithout(holders []holder, isLost func(holder) bool) bool {
	isCounted, blobCounts := map[blobIdentity]bool{}, map[core.EncodingID]int{}
	for _, remaining := range slices.DeleteFunc(slices.Clone(holders), isLost) {
		for _, identity := range remaining.blobs {
			if !isCounted[identity] {
				isCounted[identity] = true
				blobCounts[identity.encoding]++
			}
			if blobCounts[identity.encoding] >= identity.dataCount {
				return true
			}
		}
	}
	return false
}

// recoverBlobs recovers the blob store in image, and returns its intact blobs of fingerprint.
func (s *simulation) recoverBlobs(image vfs.FS, fingerprint core.Fingerprint) (identities []blobIdentity) {
	logger, config := slog.New(slog.DiscardHandler), s.tunables
	config.Database.FS, config.Database.Directory, config.Database.Logger = image, metadataDirectory, logger
	db := must(database.Open(config.Database))
	config.Blob.FS, config.Blob.Directory, config.Blob.Logger, config.Blob.DB = image, blobDirectory, logger, db
	config.Blob.Epochs = core.NewEpochClock(config.EpochInterval)
	config.Blob.IsDueForMove = func(blob.Info) bool { return false }
	config.Blob.Disks.GetCluster = func() core.ClusterID { return s.cluster }
	config.Blob.Disks.IsNodeGone = func(core.NodeID) bool { return false }
	store := must(blob.Open(config.Blob))
	if store.IsRescanning() { // which is part of the recovery
		must(0, store.WaitForAdoption(context.Background()))
	}
	for _, info := range must(store.Scan(blob.Key{Fingerprint: fingerprint}, 100)) {
		if info.Key.Fingerprint == fingerprint && store.CheckPresence(info.Key) == nil &&
			store.VerifyBlob(context.Background(), info.Key, func(int64) {}) == nil {
			identities = append(identities, readIdentity(store, info))
		}
	}
	return must(identities, errors.Join(store.Close(), db.Close()))
}

// readIdentity parses the header of a fragment's first cell: the version, the data and parity counts, the
// fragment index, four bytes of stripe index and the encoding ID.
func readIdentity(store *blob.Store, info blob.Info) blobIdentity {
	if !info.Fragment {
		return replicaIdentity
	}
	reader := must(store.OpenReader(info.Key))
	defer reader.Close()
	var header [24]byte
	must(0, reader.ReadFragmentAt(header[:], 0))
	return blobIdentity{encoding: core.EncodingID(header[8:]), dataCount: int(header[1]), fragmentIndex: int(header[3])}
}
