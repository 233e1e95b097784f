package maintenance

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/coordinator/repair"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// replaceLastCopies takes blobs that no entry lists or can come to list. A forced recovery may have lost the command that
// listed one, so it replaces each replica of unreadable content with refs by listed ones. It returns the other blobs.
func (s *Service) replaceLastCopies(ctx context.Context, infos []blob.Info) (surplus []blob.Key, err error) {
	if len(infos) == 0 {
		return nil, nil
	}
	// The lookups must follow the end of a suspension, because only then has every link its ref.
	if s.config.IsReclaimSuspended() {
		return nil, errSuspended
	}
	var candidates []blob.Key
	var contents []core.Content
	for position, entry := range s.index.LookupAll(ctx, listFingerprints(infos)) {
		switch info := infos[position]; {
		case entry == nil:
			err = errUnresolved
		case entry.RefCount == 0 || info.Fragment || info.Corrupt:
			surplus = append(surplus, info.Key)
		default:
			candidates, contents = append(candidates, info.Key), append(contents, entry.ToContent(info.Key.Fingerprint))
		}
	}
	isReadable := s.probeReadability(ctx, contents)
	var replacements errgroup.Group
	replacements.SetLimit(maxConcurrentAdoptions)
	for position, key := range candidates {
		if isReadable[key.Fingerprint] {
			surplus = append(surplus, key)
		} else {
			replacements.Go(func() error { return s.replaceInheritedBlob(ctx, key, contents[position]) })
		}
	}
	return surplus, errors.Join(err, replacements.Wait())
}

func (s *Service) probeReadability(ctx context.Context, contents []core.Content) map[core.Fingerprint]bool {
	ctx, cancel := context.WithTimeout(ctx, repair.ProbeTimeout)
	defer cancel()
	isReadable := map[core.Fingerprint]bool{}
	for _, results := range s.config.Content.ProbeAll(ctx, contents, redundancy.MinReplicaCount) {
		for _, probed := range results {
			isReadable[probed.Fingerprint] = probed.CombinePresence() == core.Present
		}
	}
	return isReadable
}
