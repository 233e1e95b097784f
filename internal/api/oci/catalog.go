package oci

import (
	"context"
	"fmt"
	"iter"
	"net/http"
	"slices"
	"strings"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

// maxCatalogPageSize is the default and the largest number of repositories in one response.
const maxCatalogPageSize = 1000

// serveCatalog lists the repositories that the token can read.
func (c *call) serveCatalog(ctx context.Context) error {
	last, limit, err := c.parsePage(maxCatalogPageSize)
	if err != nil {
		return err
	}
	names := []string{}
	for r, err := range walkRepositories(ctx, c.volume, c.token.IntersectPrefix(auth.Read, ""), last) {
		if err != nil {
			return err
		}
		if len(names) == limit {
			if limit > 0 {
				c.setNextLink(names[limit-1])
			}
			break
		}
		names = append(names, r.name)
	}
	api.WriteJSON(c.response, http.StatusOK, map[string]any{"repositories": names})
	return nil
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
