// Package retention deletes the files that are older than the rule for their prefix allows.
//
// Of the rules whose prefix a path has, only the one with the longest prefix applies (core.Policy.IsDeletable). A file
// is removed by a normal delete that is conditional on the write and the last read that were found too old, so a path
// that was overwritten or read meanwhile stays.
package retention

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

// cutoffLifetime is how long a scan relies on one search for the cutoffs, from the end of that search.
const cutoffLifetime = 5 * time.Second

// Scan finds the files that Rule deletes at the time Now, or would delete if it were one of Policies.
type Scan struct {
	Namespace namespace.Client
	Policies  core.Policies
	Rule      core.Policy
	Now       core.Timestamp

	// nextExpiry is the earliest time at which another scan may find more.
	nextExpiry  core.Timestamp
	cutoffs     namespace.Cutoffs
	cutoffsTime time.Time
	// keptDirectory is the last one that the scan has found to be kept. Its files may fill many pages.
	keptDirectory core.Path
}

// FindExpired yields the files page by page. It covers the paths from start onward and, unless end is
// empty, below end. An error is the last item.
func (s *Scan) FindExpired(ctx context.Context, start, end core.Path) iter.Seq2[[]core.File, error] {
	s.nextExpiry = s.Rule.ComputeExpiry(core.RetentionItem{LastWrite: s.Now})
	return func(yield func([]core.File, error) bool) {
		for next := start; s.Rule.MaxAge > 0 && !s.Rule.IsUntaggedOnly; {
			page, err := s.Namespace.ListAged(ctx, s.Rule, s.Now, next, end)
			s.nextExpiry = min(s.nextExpiry, page.NextExpiry)
			files := slices.DeleteFunc(page.Files, s.isExempt)
			if len(files) > 0 && s.Rule.KeepLastCount > 0 {
				files, err = s.omitKept(ctx, files)
			}
			if next = page.Next; !yield(files, err) || err != nil || next == "" {
				return
			}
		}
	}
}

// isExempt reports whether another policy takes precedence over Rule for file.
func (s *Scan) isExempt(file core.File) bool {
	return s.isNested(s.Policies.FindRetention(file.Path)) ||
		s.Policies.FindProtection(file.Path).ImmutablePolicy != nil
}

// isNested reports whether other is a rule that takes some paths away from Rule.
func (s *Scan) isNested(other *core.Policy) bool {
	return other != nil && other.HasRetention() && other.Prefix != s.Rule.Prefix &&
		other.Prefix.HasPrefix(s.Rule.Prefix)
}

// omitKept removes from aged the files that Rule.KeepLastCount keeps, by themselves or with their directories.
func (s *Scan) omitKept(ctx context.Context, aged []core.File) (_ []core.File, err error) {
	siblings := namespace.Siblings{Prefix: s.Rule.Prefix}
	for _, nested := range s.Policies.Select(s.isNested) {
		siblings.Excluded = append(siblings.Excluded, nested.Prefix)
	}
	if time.Since(s.cutoffsTime) > cutoffLifetime {
		if s.cutoffs, err = s.Namespace.FindCutoffs(ctx, siblings, &s.Rule, s.Now); err != nil {
			return nil, err
		}
		s.cutoffsTime = time.Now()
	}
	// The times of the directories are read last, so that they include each write that precedes the cutoff.
	var candidates []core.Path
	for _, file := range aged {
		directory, isInDirectory := siblings.FindDirectory(file.Path)
		if isInDirectory && directory != s.keptDirectory && file.GetLastWrite() < s.cutoffs.Directories {
			candidates = append(candidates, directory)
		}
	}
	directories, err := s.Namespace.MeasureTimes(ctx, siblings, slices.Compact(candidates))
	if err != nil {
		return nil, err
	}
	isKept := func(file core.File) bool {
		directory, isInDirectory := siblings.FindDirectory(file.Path)
		if !isInDirectory {
			return siblings.IsMarker(file.Path) || !s.Rule.IsDeletable(file.GetRetentionItem(), s.cutoffs.Files, s.Now)
		}
		item, isMeasured := directories[directory]
		if isMeasured && s.Rule.IsDeletable(item, s.cutoffs.Directories, s.Now) {
			return false
		}
		s.keptDirectory = directory
		return true
	}
	deletable := slices.DeleteFunc(aged, isKept)
	if len(deletable) < len(aged) {
		s.nextExpiry = s.Now // A sibling may be created at any time.
	}
	return deletable, nil
}
