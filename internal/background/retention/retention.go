// Package retention deletes the files that are older than the rule for their prefix allows.
//
// Of the rules whose prefix a path has, only the one with the longest prefix applies. A file is removed by a
// normal delete that is conditional on the write and the last read that were found too old, so a path that
// was overwritten or read meanwhile stays.
package retention

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

// newestLifetime is how long a scan relies on one search for the newest directories, from the end of that search.
const newestLifetime = 5 * time.Second

// Scan finds the files that Rule deletes at the time Now, or would delete if it were one of Policies.
type Scan struct {
	Namespace namespace.Client
	Policies  core.Policies
	Rule      core.Policy
	Now       core.Timestamp
	// IsPreview adds the files that the next scan finds once those of this one are deleted.
	IsPreview bool

	// nextExpiry is the earliest time at which another scan may find more.
	nextExpiry core.Timestamp
	newest     namespace.Newest
	newestTime time.Time
	// lateAdditions holds the results of hasLateAddition for newest.
	lateAdditions map[core.Path]bool
}

// FindExpired yields the files page by page. It covers the paths from start onward and, unless end is empty, below
// end. An error is the last item.
func (s *Scan) FindExpired(ctx context.Context, start, end core.Path) iter.Seq2[[]core.File, error] {
	s.nextExpiry = s.Rule.ComputeExpiry(&core.File{Modified: s.Now})
	return func(yield func([]core.File, error) bool) {
		for next := start; !s.Rule.IsUntaggedOnly; {
			page, err := s.Namespace.ListAged(ctx, s.Rule, s.Now, next, end)
			s.nextExpiry = min(s.nextExpiry, page.NextExpiry)
			files := slices.DeleteFunc(page.Files, s.isExempt)
			if len(files) > 0 && s.Rule.KeepLastCount > 0 {
				files, err = s.omitNewest(ctx, files)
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

// omitNewest removes from expired the files that Rule.KeepLastCount exempts.
func (s *Scan) omitNewest(ctx context.Context, expired []core.File) (_ []core.File, err error) {
	if time.Since(s.newestTime) > newestLifetime {
		var excluded []core.Path
		for _, nested := range s.Policies.Select(s.isNested) {
			excluded = append(excluded, nested.Prefix)
		}
		s.newest, err = s.Namespace.FindNewest(ctx, s.Rule.Prefix, s.Rule.KeepLastCount, excluded,
			s.Now.Add(core.MaxRankedSkew))
		if err != nil {
			return nil, err
		}
		s.newestTime, s.lateAdditions = time.Now(), map[core.Path]bool{}
	}
	var remaining []core.File
	for _, file := range expired {
		isKept := s.newest.Contains(&file)
		if directory, isOlder := s.newest.FindOlderDirectory(&file); isKept && isOlder {
			if isKept, err = s.hasLateAddition(ctx, directory); err != nil {
				return nil, err
			}
			s.lateAdditions[directory] = isKept
		}
		if !isKept {
			remaining = append(remaining, file)
		}
	}
	if len(remaining) < len(expired) {
		s.nextExpiry = s.Now // a newer directory may appear at any time
	}
	return remaining, nil
}

// hasLateAddition reports whether directory could count as new without its oldest files. A preview ignores the files
// that it yields.
func (s *Scan) hasLateAddition(ctx context.Context, directory core.Path) (bool, error) {
	if result, isKnown := s.lateAdditions[directory]; isKnown {
		return result, nil
	}
	isLateAddition := func(file core.File) bool {
		isYielded := s.IsPreview && s.Rule.ComputeExpiry(&file) <= s.Now && !s.isExempt(file)
		return !isYielded && s.newest.IsLateAddition(&file) && !s.isNested(s.Policies.FindRetention(file.Path))
	}
	for request := (core.ListRequest{Prefix: directory}); ; {
		page, err := s.Namespace.List(ctx, request)
		if isFound := slices.ContainsFunc(page.Files, isLateAddition); isFound || err != nil || page.Next == "" {
			return isFound, err
		}
		request.After = page.Next
	}
}
