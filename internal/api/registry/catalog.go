package registry

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

// ListRepositories returns up to limit names above last, of the repositories that the session may read.
func ListRepositories(ctx context.Context, session *access.Session, last string, limit int) (_ []string, hasMore bool, _ error) {
	if err := session.OpenState(access.StateScope{Prefix: rootPrefix, Grants: auth.Read, AcceptsPart: true}); err != nil {
		return nil, false, err
	}
	names := []string{}
	for r, err := range walkRepositories(ctx, session, session.GetToken().IntersectPrefix(auth.Read, ""), last) {
		if err != nil || len(names) == limit {
			return names, limit > 0, err
		}
		names = append(names, r.name)
	}
	return names, false, nil
}

// walkRepositories yields the repositories under prefixes that have a manifest and a name above after,
// in byte order. An error is the last item.
func walkRepositories(
	ctx context.Context, volume access.Volume, prefixes []core.Path, after string,
) iter.Seq2[repository, error] {
	return func(yield func(repository, error) bool) {
		for {
			names, next, err := listCandidateNames(ctx, volume, prefixes, after)
			if err != nil {
				yield(repository{}, err)
				return
			}
			for _, name := range names {
				r := repository{volume, name}
				exists, err := r.hasManifest(ctx)
				if err != nil {
					yield(r, err)
					return
				}
				if exists && !yield(r, nil) {
					return
				}
			}
			if after = next; after == "" {
				return
			}
		}
	}
}

// listCandidateNames returns sorted names, among them all repositories under prefixes that are above
// after and at most next. An empty next is no bound.
func listCandidateNames(
	ctx context.Context, volume access.Volume, prefixes []core.Path, after string,
) (names []string, next string, _ error) {
	if strings.Contains(after, ":") {
		return nil, "", fmt.Errorf("%w: the start of the page, %.300q, contains a colon", errNameInvalid, after)
	}
	for _, prefix := range prefixes {
		if strings.Contains(string(prefix), ":") { // It covers no name, but would match a repository's paths.
			continue
		}
		listing, err := volume.List(ctx, core.ListRequest{
			Prefix:    rootPrefix + core.Path(strings.TrimSuffix(string(prefix), "/")),
			Delimiter: ":",
			After:     rootPrefix + core.Path(after),
		})
		if err != nil {
			return nil, "", err
		}
		var found []string
		for _, group := range listing.Prefixes {
			name, _, _ := group.SplitRepository()
			found = append(found, name)
		}
		if listing.Next != "" {
			lastName, _, _ := listing.Next.SplitRepository() // empty for the paths that all repositories share
			// The paths of "app" sort after those of "app-2", so any prefix of lastName may be still to come.
			for length := range len(lastName) {
				found = append(found, lastName[:length])
			}
			if highest := slices.Max(found); next == "" || highest < next {
				next = highest
			}
		}
		isExcluded := func(name string) bool {
			return name <= after || !namePattern.MatchString(name) || !core.Path(name+"/").HasPrefix(prefix)
		}
		names = append(names, slices.DeleteFunc(found, isExcluded)...)
	}
	names = slices.DeleteFunc(names, func(name string) bool { return next != "" && name > next })
	slices.Sort(names)
	return slices.Compact(names), next, nil
}

func (r repository) hasManifest(ctx context.Context) (bool, error) {
	for file, err := range walkFiles(ctx, r.volume, core.ListRequest{Prefix: r.joinPath("manifests", ""), Limit: 2}) {
		if err != nil || !isPlaceholder(file) {
			return err == nil, err
		}
	}
	return false, nil
}
