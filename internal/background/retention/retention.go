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

// FindExpired yields the files page by page. It covers the paths above after and, unless last is empty, up to
// and including last. An error is the last item.
func (s *Scan) FindExpired(ctx context.Context, after, last core.Path) iter.Seq2[[]core.File, error] {
	s.nextExpiry = s.Rule.ComputeExpiry(&core.File{Modified: s.Now})
	isInRange := func(path core.Path) bool { return path.HasPrefix(s.Rule.Prefix) && (last == "" || path <= last) }
	return func(yield func([]core.File, error) bool) {
		request := core.ListRequest{Prefix: s.Rule.Prefix, After: after}
		for !s.Rule.IsUntaggedOnly && isInRange(max(request.After, request.Prefix)) {
			listing, err := s.Namespace.List(ctx, request)
			files := slices.DeleteFunc(listing.Files, func(file core.File) bool {
				return !isInRange(file.Path) || !s.checkExpiry(&file)
			})
			if len(files) > 0 && s.Rule.KeepLastCount > 0 {
				files, err = s.omitNewest(ctx, files)
			}
			if !yield(files, err) || err != nil || listing.Next == "" {
				return
			}
			request.After = listing.Next
		}
	}
}

// checkExpiry reports whether the rule applies to file and finds it too old. It lowers nextExpiry.
func (s *Scan) checkExpiry(file *core.File) bool {
	if s.isNested(s.Policies.FindRetention(file.Path)) || s.Policies.FindProtection(file.Path).ImmutablePolicy != nil {
		return false
	}
	expiry := s.Rule.ComputeExpiry(file)
	if expiry > s.Now {
		s.nextExpiry = min(s.nextExpiry, expiry)
	}
	return expiry <= s.Now
}

// isNested reports whether other is a rule that takes some paths away from Rule.
func (s *Scan) isNested(other *core.Policy) bool {
	return other != nil && other.HasRetention() && other.Prefix != s.Rule.Prefix && other.Prefix.HasPrefix(s.Rule.Prefix)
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
