package fsck

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/service/fence"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// checkRefs requires that a link names each ref.
func (a *audit) checkRefs(ctx context.Context) error {
	return checkPages(ctx, a, a.index.ScanRefs(ctx, false), func(a *audit, ctx context.Context, refs []index.Ref) error {
		a.report.RefCount += int64(len(refs))
		orphaned, err := a.selectRefs(ctx, refs, fence.Absent)
		for _, ref := range orphaned {
			a.report.recordProblem(OrphanedRefs, 1, "ref %s for path %q", ref.ID, ref.Path.TrimStripe())
		}
		return err
	})
}

// entryPage has the number of refs of each of entries, and the path of one.
type entryPage struct {
	entries   []fsm.Record[index.Entry]
	refCounts []int64
	paths     []core.Path
}

// checkEntries joins the entries with the refs, which are in the same order, and with the disks.
func (a *audit) checkEntries(ctx context.Context) error {
	nextPage, stop := iter.Pull2(a.index.ScanRefs(ctx, false))
	defer stop()
	refs := &refCursor{audit: &audit{Checker: a.Checker, report: newReport()}, nextPage: nextPage}
	err := checkPages(ctx, a, func(yield func(entryPage, error) bool) {
		for entries, err := range a.index.ScanEntries(ctx) {
			page := entryPage{entries: entries, refCounts: make([]int64, len(entries)), paths: make([]core.Path, len(entries))}
			for position := 0; position < len(entries) && err == nil; position++ {
				page.refCounts[position], page.paths[position], err = refs.countRefs(ctx, entries[position].Key)
			}
			if !yield(page, err) || err != nil {
				return
			}
		}
	}, (*audit).checkEntryPage)
	if err == nil {
		_, _, err = refs.countRefs(ctx, "")
	}
	a.report.addReport(refs.report)
	return err
}

func (a *audit) checkEntryPage(ctx context.Context, page entryPage) error {
	a.isRestorable = map[core.Fingerprint]bool{}
	probed, isIntact, err := a.probeEntries(ctx, page.entries)
	if err != nil {
		return err
	}
	a.topology = a.config.GetTopology()
	for position, entry := range page.entries {
		fingerprint := index.DecodeKey(entry.Key)
		if err := a.checkEntry(ctx, fingerprint, &entry.Value, page.refCounts[position]); err != nil {
			return err
		}
		a.checkBlobs(ctx, fingerprint, probed[fingerprint], page.refCounts[position], page.paths[position], isIntact)
	}
	a.requestRepairs(ctx)
	return nil
}

// probeEntries returns the intact blobs of entries, and the version of each entry that they belong to. An encoding, a
// move or a reclamation may delete a blob after the read of its entry, so a blob is absent only if it is still listed.
func (a *audit) probeEntries(
	ctx context.Context, entries []fsm.Record[index.Entry],
) (probed map[core.Fingerprint]*index.Entry, isIntact map[core.BlobID]bool, _ error) {
	probed, isIntact = map[core.Fingerprint]*index.Entry{}, map[core.BlobID]bool{}
	var pending []core.Fingerprint
	for _, entry := range entries {
		fingerprint := index.DecodeKey(entry.Key)
		probed[fingerprint], pending = &entry.Value, append(pending, fingerprint)
	}
	for len(pending) > 0 {
		if err := a.refreshNodes(ctx); err != nil {
			return nil, nil, err
		}
		keysByNode := map[core.NodeID][]blob.Key{}
		for _, fingerprint := range pending {
			for _, location := range probed[fingerprint].ListLocations() {
				keysByNode[location.Node] = append(keysByNode[location.Node],
					blob.Key{Fingerprint: fingerprint, ID: location.Blob})
			}
		}
		found, err := a.findIntactBlobs(ctx, keysByNode)
		if err != nil {
			return nil, nil, err
		}
		maps.Copy(isIntact, found)
		incomplete := slices.DeleteFunc(pending, func(fingerprint core.Fingerprint) bool {
			locations := probed[fingerprint].ListLocations()
			return len(locations) > 0 && !slices.ContainsFunc(locations,
				func(location core.Location) bool { return !isIntact[location.Blob] })
		})
		if err := a.findRestorableContents(ctx, incomplete, probed, isIntact); err != nil {
			return nil, nil, err
		}
		pending = nil
		for position, current := range a.index.LookupAll(ctx, incomplete) {
			fingerprint := incomplete[position]
			if current == nil {
				return nil, nil, fmt.Errorf("%w: the index did not answer for SHA-256 %s",
					core.ErrUnavailable, fingerprint)
			}
			if !slices.Equal(current.ListLocations(), probed[fingerprint].ListLocations()) {
				probed[fingerprint], pending = current, append(pending, fingerprint)
			}
		}
	}
	return probed, isIntact, nil
}

// findRestorableContents asks all nodes for the blobs of those candidates that are unreadable, and sets a.isRestorable. A node
// that has lost its metadata keeps the blobs of its former ID, and replaces them only some minutes after its start. It
// replaces those that a forced recovery has unlisted once reclamation resumes.
func (a *audit) findRestorableContents(
	ctx context.Context, candidates []core.Fingerprint, entries map[core.Fingerprint]*index.Entry,
	isIntact map[core.BlobID]bool,
) error {
	unreadable := slices.DeleteFunc(slices.Clone(candidates), func(fingerprint core.Fingerprint) bool {
		return isReadable(entries[fingerprint].ToContent(fingerprint), isIntact)
	})
	sources, err := a.config.Fragments.FindSources(ctx, slices.Sorted(maps.Keys(a.isReachable)), unreadable)
	for _, fingerprint := range unreadable {
		a.isRestorable[fingerprint] = len(sources[fingerprint]) > 0
	}
	return err
}

func isReadable(content core.Content, isIntact map[core.BlobID]bool) bool {
	return core.Present == redundancy.NewProbeResult(content, func(location core.Location) core.Presence {
		if isIntact[location.Blob] {
			return core.Present
		}
		return core.Missing
	}).CombinePresence()
}

func (a *audit) checkEntry(ctx context.Context, fingerprint core.Fingerprint, entry *index.Entry, refCount int64) error {
	report := a.report
	report.EntryCount++
	report.DistinctBytes += entry.Size
	if refCount == entry.RefCount {
		return nil
	}
	isWrong, err := a.confirmWrongRefCount(ctx, fingerprint)
	if isWrong {
		report.recordProblem(WrongRefCounts, 1, "SHA-256 %s has count %d and %d refs",
			fingerprint, entry.RefCount, refCount)
	}
	return err
}

// confirmWrongRefCount rereads an entry and its refs, because the scans read them at different times. A missing
// entry has the count zero.
func (c *Checker) confirmWrongRefCount(ctx context.Context, fingerprint core.Fingerprint) (isWrong bool, _ error) {
	for range confirmationCount {
		before, beforeErr := c.index.Lookup(ctx, fingerprint)
		var refCount int64
		for _, err := range c.index.ListRefs(ctx, fingerprint, core.RefID{}) {
			if err != nil {
				return false, err
			}
			refCount++
		}
		after, afterErr := c.index.Lookup(ctx, fingerprint)
		for _, err := range []error{beforeErr, afterErr} {
			if err != nil && !errors.Is(err, core.ErrContentMissing) {
				return false, err
			}
		}
		if refCount >= min(before.RefCount, after.RefCount) && refCount <= max(before.RefCount, after.RefCount) {
			return false, nil
		}
	}
	return true, nil
}

func (a *audit) checkBlobs(
	ctx context.Context, fingerprint core.Fingerprint, entry *index.Entry, refCount int64, path core.Path,
	isIntact map[core.BlobID]bool,
) {
	report := a.report
	if entry.RefCount == 0 {
		report.recordProblem(AwaitingReclaims, 1, "SHA-256 %s", fingerprint)
		return
	}
	probed := redundancy.NewProbeResult(entry.ToContent(fingerprint), func(location core.Location) core.Presence {
		switch {
		case isIntact[location.Blob]:
			return core.Present
		case a.isReachable[location.Node]:
			return core.Missing
		}
		return core.Unknown
	})
	missing := probed.SelectLocations(core.Missing)
	if len(missing) > 0 {
		a.incomplete = append(a.incomplete, fingerprint)
	}
	for _, location := range missing {
		report.recordProblem(MissingBlobs, 1, "blob %s of SHA-256 %s on node %s",
			location.Blob, fingerprint, location.Node)
	}
	switch {
	case probed.CombinePresence() == core.Present:
		a.checkRedundancy(probed, a.topology.ChooseScheme(entry.GetClass()))
	case a.isRestorable[fingerprint]:
		report.recordProblem(UnderReplicated, 1, "SHA-256 %s is unreadable until a node has copied its inherited or unlisted blobs",
			fingerprint)
	default:
		a.recordLoss(ctx, fingerprint, refCount, path)
	}
}

// requestRepairs empties a.incomplete. A node cannot mark a blob that its catalog lacks, so only its next audit would
// start the repair. A shard that refuses writes must not fail or delay the report, so a failure ends the requests.
func (a *audit) requestRepairs(ctx context.Context) {
	if len(a.incomplete) > 0 && a.requestsRepairs {
		a.requestsRepairs = a.index.RequestRepairs(ctx, a.incomplete) == nil
	}
	a.incomplete = nil
}

// checkRedundancy records the most serious difference between readable content and its target scheme.
func (a *audit) checkRedundancy(probed redundancy.ProbeResult, target core.Scheme) {
	report, fingerprint, scheme := a.report, probed.Fingerprint, probed.GetScheme()
	tolerance := probed.CountToleratedFailures(a.topology)
	requiredTolerance := max(min(scheme.ParityCount, target.ParityCount), 1)
	switch {
	case tolerance < requiredTolerance:
		report.recordProblem(UnderReplicated, 1, "SHA-256 %s survives %d host failures, not %d",
			fingerprint, tolerance, requiredTolerance)
	case a.topology.PlanStep(probed, target, 0).Action == redundancy.Trim:
		report.recordProblem(SurplusReplicas, 1, "SHA-256 %s has %d blobs for %s",
			fingerprint, len(probed.Presence), target)
	case scheme != target || len(probed.Presence) != target.CountBlobs():
		report.recordProblem(AwaitingEncoding, 1, "SHA-256 %s has %s, and will have %s", fingerprint, scheme, target)
	case a.topology.AssessPlacement(probed.Content) == redundancy.Misplaced:
		report.recordProblem(MisplacedReplicas, 1, "SHA-256 %s depends on one zone", fingerprint)
	}
}

// refCursor consumes the refs in fingerprint order, and checks each page against the namespace.
type refCursor struct {
	*audit
	nextPage func() ([]index.Ref, error, bool)
	page     []index.Ref
	// isWrong is the result of confirmWrongRefCount for lastConfirmed.
	lastConfirmed core.Fingerprint
	isWrong       bool
}

// countRefs returns the number of refs of the entry at key, and the path of one. The refs before it,
// or all remaining ones for the empty key, have no entry.
func (c *refCursor) countRefs(ctx context.Context, key shard.Key) (count int64, path core.Path, _ error) {
	for ; ; c.page = c.page[1:] {
		if len(c.page) == 0 {
			var err error
			if c.page, err, _ = c.nextPage(); err != nil || len(c.page) == 0 {
				return count, path, err
			}
		}
		switch refKey := index.EncodeKey(c.page[0].Fingerprint); {
		case refKey == key:
			count, path = count+1, c.page[0].Path.TrimStripe()
		case refKey < key || key == "":
			if err := c.checkRefWithoutEntry(ctx, c.page[0].Fingerprint); err != nil {
				return count, path, err
			}
		default:
			return count, path, nil
		}
	}
}

func (c *refCursor) checkRefWithoutEntry(ctx context.Context, fingerprint core.Fingerprint) (err error) {
	if fingerprint != c.lastConfirmed {
		c.lastConfirmed = fingerprint
		c.isWrong, err = c.confirmWrongRefCount(ctx, fingerprint)
	}
	if c.isWrong {
		c.report.recordProblem(WrongRefCounts, 1, "SHA-256 %s has a ref and no entry", fingerprint)
	}
	return err
}
