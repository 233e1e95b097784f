// Package retention deletes the files that are older than a rule for their prefix allows.
//
// Of the rules whose prefix a path has, only the one with the longest prefix applies. A file is
// removed by a normal delete that is conditional on the write that was found too old, so a path that
// was overwritten meanwhile stays.
package retention

import (
	"context"
	"iter"
	"slices"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

// Volume is the part of *volume.Volume that retention uses.
type Volume interface {
	List(ctx context.Context, request core.ListRequest) (core.Listing, error)
	Delete(ctx context.Context, request volume.DeleteRequest) error
}

// Rules is a set of rules with distinct prefixes.
type Rules []core.Policy

// FindRule returns the rule that applies to path.
func (r Rules) FindRule(path core.Path) (found core.Policy, ok bool) {
	for _, rule := range r {
		if rule.HasRetention() && path.HasPrefix(rule.Prefix) && len(rule.Prefix) >= len(found.Prefix) {
			found, ok = rule, true
		}
	}
	return found, ok
}

// ComputeExpiry returns the time from which rule deletes file.
func ComputeExpiry(rule core.Policy, file *core.File) core.Timestamp {
	return file.Modified + core.Timestamp(rule.MaxAge.Milliseconds())
}

// ScanFiles yields, page by page, the files to which rule applies or would apply if it were set.
// It covers the paths above after and, unless last is empty, up to and including last.
func (r Rules) ScanFiles(ctx context.Context, files Volume, rule core.Policy, after, last core.Path) iter.Seq2[[]core.File, error] {
	isPastEnd := func(path core.Path) bool { return last != "" && path > last }
	isExcluded := func(file core.File) bool {
		other, _ := r.FindRule(file.Path)
		return isPastEnd(file.Path) || len(other.Prefix) > len(rule.Prefix)
	}
	return func(yield func([]core.File, error) bool) {
		if !rule.HasRetention() || rule.IsUntaggedOnly || rule.IsSinceRead || rule.KeepLastCount > 0 {
			return
		}
		request := core.ListRequest{Prefix: rule.Prefix, After: after}
		for start := max(after, rule.Prefix); start.HasPrefix(rule.Prefix) && !isPastEnd(start); start = request.After {
			listing, err := files.List(ctx, request)
			if !yield(slices.DeleteFunc(listing.Files, isExcluded), err) || listing.Next == "" {
				return
			}
			request.After = listing.Next
		}
	}
}
