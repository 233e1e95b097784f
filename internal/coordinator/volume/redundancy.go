package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/wutong-build/dedupvol/internal/coordinator/repair"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// ErrUnconfirmed asks for the bytes of content that the index lists. They replace its replicas.
var ErrUnconfirmed = fmt.Errorf("%w: no host confirms a replica", core.ErrContentMissing)

func (v *Volume) probeReplicas(ctx context.Context, stored core.Content) []core.Location {
	return repair.FindPresent(ctx, v.config.Content, v.config.Members, stored, index.MinReplicaCount)
}

// ensureRedundancy implements safety rule 7. It returns once two hosts have confirmed listed
// replicas of the content, which s.ref keeps in the index. present lists those confirmed so far.
func (s *save) ensureRedundancy(ctx context.Context, present []core.Location) error {
	for range maxAttempts {
		if len(present) >= index.MinReplicaCount {
			s.dropSealed(ctx)
			return nil
		}
		if s.upload == nil {
			return s.awaitRepair(ctx, present)
		}
		// The client's bytes replace the damaged or unreachable replicas.
		err := s.sealUpload(ctx)
		if err == nil {
			coverage.Mark("duplicate upload healed its content")
			err = s.index.SetReplicas(ctx, s.content, s.sealed, s.sealedEpoch)
		}
		if !errors.Is(err, core.ErrPrecondition) {
			s.content.Replicas = s.sealed
			return err
		}
		entry, err := s.index.Lookup(ctx, s.content.Fingerprint)
		if err != nil {
			return fenceIfMissing(err)
		}
		s.content.Replicas = entry.Replicas
		present = s.probeReplicas(ctx, s.content)
	}
	return fmt.Errorf("%w: the replicas of %s changed %d times", core.ErrUnavailable, s.content.Fingerprint, maxAttempts)
}

// fenceIfMissing restarts a save whose entry has vanished, which it can only after the resolver
// has fenced the save's ref.
func fenceIfMissing(err error) error {
	if errors.Is(err, core.ErrContentMissing) {
		return core.ErrFenced
	}
	return err
}

// awaitRepair has the index leader copy a replica, which tells lost content from unreachable content.
// Without a present replica, it prefers to ask for the bytes.
func (s *save) awaitRepair(ctx context.Context, present []core.Location) (err error) {
	if len(present) == 0 && s.canUpload {
		return fmt.Errorf("%w of %s", ErrUnconfirmed, s.content.Fingerprint)
	}
	probed := s.content.Replicas
	coverage.Mark("link waited for a repair")
	s.content.Replicas, err = repair.AwaitReplicas(ctx, s.config.Router, s.content.Fingerprint)
	if !errors.Is(err, core.ErrContentMissing) {
		return err
	}
	// The repair is shared and may predate this save, so it may have tried replicas that were replaced.
	current, lookupErr := s.refreshLocations(ctx, s.content.Fingerprint)
	if lookupErr == nil && (!slices.Equal(current.Replicas, probed) || len(s.probeReplicas(ctx, current)) > 0) {
		return core.ErrFenced // restarts the save
	}
	return cmp.Or(lookupErr, err)
}

// dropSealed removes the blobs of an upload that lost to another. The resolver removes any left.
func (s *save) dropSealed(ctx context.Context) {
	var deletions sync.WaitGroup
	for _, location := range s.sealed {
		deletions.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, cleanupTimeout)
			defer cancel()
			_ = s.config.Content.Delete(ctx, location.Node, []blob.Key{{Fingerprint: s.content.Fingerprint, ID: location.Blob}})
		})
	}
	deletions.Wait()
}
