package maintenance

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/coordinator/repair"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// Retained blobs are checked again after retainedCheckInterval, or retainedPauseFactor times the last check's duration.
const retainedCheckInterval, retainedPauseFactor = time.Minute, 10

// maxProbedRequests takes a few seconds.
const maxProbedRequests = 16384

// CheckNoLastCopies is for a node that no entry lists. It returns core.ErrPrecondition unless it finds, before ctx ends,
// that no local blob may be needed: as an adopted blob that is not resolved, or by content that is unreadable.
func (s *Service) CheckNoLastCopies(ctx context.Context) error {
	if s.config.Blobs.WaitForAdoption(ctx) != nil {
		return fmt.Errorf("%w: node %s is still scanning its disks; retry later", core.ErrPrecondition, s.self)
	}
	isUnresolved := func(info blob.Info) bool { return info.Epoch == blob.UnknownEpoch && !info.Corrupt }
	isSuspended, remedy := s.config.IsReclaimSuspended(), "retry when they have moved, or their lost paths are deleted"
	if isSuspended {
		remedy = "run `dedupvol recover resume` first"
	}
	return VisitBlobs(s.config.Blobs.Scan, func(infos []blob.Info) error {
		_, needed, _, err := s.selectNeededBlobs(ctx, infos, isSuspended)
		switch {
		case len(needed) > 0 || slices.ContainsFunc(infos, isUnresolved):
			return fmt.Errorf("%w: node %s has blobs that may be the last copies; %s", core.ErrPrecondition, s.self, remedy)
		case err != nil:
			return fmt.Errorf("%w: node %s could not look up all its blobs; retry later", core.ErrPrecondition, s.self)
		}
		return nil
	})
}

// MayHaveUnreadableContent reports whether the hosts confirm too few blobs of any content that has refs and a queued
// repair. It also returns true if more than maxProbedRequests repairs are queued.
func (s *Service) MayHaveUnreadableContent(ctx context.Context) (bool, error) {
	requestCount := 0
	for fingerprints, err := range s.index.ScanRepairRequests(ctx) {
		if requestCount += len(fingerprints); err != nil || requestCount > maxProbedRequests {
			return true, err
		}
		infos := make([]blob.Info, len(fingerprints))
		for position, fingerprint := range fingerprints {
			infos[position].Key.Fingerprint = fingerprint
		}
		if _, needed, _, err := s.selectNeededBlobs(ctx, infos, false); err != nil || len(needed) > 0 {
			return true, err
		}
	}
	return false, nil
}

// replaceLastCopies takes blobs that no entry lists or can come to list, and returns those that nothing needs. A forced
// recovery may have lost the command that listed one, so a blob of unreadable content with refs is needed.
func (s *Service) replaceLastCopies(ctx context.Context, infos []blob.Info) ([]blob.Key, error) {
	if len(infos) == 0 {
		return nil, nil
	}
	// The lookups must follow the end of a suspension, because only then has every link its ref.
	if s.config.IsReclaimSuspended() {
		return nil, errSuspended
	}
	surplus, needed, contents, err := s.selectNeededBlobs(ctx, infos, false)
	return surplus, errors.Join(err, s.restoreContents(ctx, needed, contents))
}

// selectNeededBlobs divides unlisted blobs into the intact ones of unreadable content, and the others. It also returns the
// content of each needed one. Unless mayLackRefs, content without refs needs none. An error means that some are undecided.
func (s *Service) selectNeededBlobs(
	ctx context.Context, infos []blob.Info, mayLackRefs bool,
) (surplus, needed []blob.Key, unreadable []core.Content, err error) {
	var candidates []blob.Key
	var contents []core.Content
	for position, entry := range s.index.LookupAll(ctx, listFingerprints(infos)) {
		switch info := infos[position]; {
		case entry == nil:
			err = errUnresolved
		case entry.RefCount == 0 && !mayLackRefs || info.Corrupt:
			surplus = append(surplus, info.Key)
		default:
			candidates, contents = append(candidates, info.Key), append(contents, entry.ToContent(info.Key.Fingerprint))
		}
	}
	isReadable := s.probeReadability(ctx, contents)
	for position, key := range candidates {
		if isReadable[key.Fingerprint] {
			surplus = append(surplus, key)
		} else {
			needed, unreadable = append(needed, key), append(unreadable, contents[position])
		}
	}
	return surplus, needed, unreadable, err
}

func (s *Service) probeReadability(ctx context.Context, contents []core.Content) map[core.Fingerprint]bool {
	ctx, cancel := context.WithTimeout(ctx, repair.ProbeTimeout)
	defer cancel()
	isReadable := map[core.Fingerprint]bool{}
	for _, results := range s.config.Content.ProbeAll(ctx, contents, 1) {
		for _, probed := range results {
			isReadable[probed.Fingerprint] = probed.CombinePresence() == core.Present
		}
	}
	return isReadable
}

// restoreContents gives each of contents listed replicas from the blobs of all nodes, and then deletes the local blob at
// the same position in keys. If those blobs do not suffice, it retains the local one, because others may return.
func (s *Service) restoreContents(ctx context.Context, keys []blob.Key, contents []core.Content) error {
	if len(keys) == 0 {
		return nil
	}
	var nodes []core.NodeID
	members, _ := s.config.Members.ListMembers()
	for _, member := range members {
		if member.ID == s.self || s.isAlive(member.ID) {
			nodes = append(nodes, member.ID)
		}
	}
	var fingerprints []core.Fingerprint
	for _, key := range keys {
		fingerprints = append(fingerprints, key.Fingerprint)
	}
	sources, _ := s.config.Content.Fragments.FindSources(ctx, nodes, fingerprints) // The next check asks again.
	var retained []blob.Key
	var replacements errgroup.Group
	replacements.SetLimit(maxConcurrentAdoptions)
	for position, key := range keys {
		if len(sources[key.Fingerprint]) == 0 {
			retained = append(retained, key)
			continue
		}
		replacements.Go(func() (err error) {
			for _, source := range sources[key.Fingerprint] {
				err = s.replaceBlob(ctx, key, contents[position], source)
				if err == nil || errors.Is(err, core.ErrPrecondition) || ctx.Err() != nil {
					break
				}
			}
			return err
		})
	}
	// As a confirmed blob, a retained one is found by the comparison with the index, and not in each epoch.
	err := errors.Join(replacements.Wait(), s.config.Blobs.Confirm(retained))
	if len(retained) > 0 {
		s.hasRetainedBlobs.Store(true)
	}
	return err
}

// watchRetainedBlobs repeats the removal of unlisted blobs for as long as that retains any.
func (s *Service) watchRetainedBlobs(ctx context.Context) {
	for delay := retainedCheckInterval; core.Sleep(ctx, delay); {
		start := time.Now()
		if s.hasRetainedBlobs.Swap(false) && s.removeUnlistedBlobs(ctx) != nil {
			s.hasRetainedBlobs.Store(true)
		}
		delay = max(retainedCheckInterval, retainedPauseFactor*time.Since(start))
	}
}
