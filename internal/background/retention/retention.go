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

// newestLifetime is how long a scan relies on one search for the newest directories.
const newestLifetime = 5 * time.Second

// Scan finds the files that Rule deletes at the time Now, or would delete if it were one of Policies.
type Scan struct {
	Namespace namespace.Client
	Policies  core.Policies
	Rule      core.Policy
	Now       core.Timestamp

	// nextExpiry is the earliest time at which another scan may find more.
	nextExpiry core.Timestamp
	newest     namespace.Newest
	newestTime time.Time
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
		s.newestTime = time.Now()
		if s.newest, err = s.Namespace.FindNewest(ctx, s.Rule.Prefix, s.Rule.KeepLastCount, excluded); err != nil {
			return nil, err
		}
	}
	remaining := slices.DeleteFunc(expired, func(file core.File) bool { return s.newest.Contains(&file) })
	if len(remaining) < len(expired) {
		s.nextExpiry = s.Now // a newer directory may appear at any time
	}
	return remaining, nil
}
