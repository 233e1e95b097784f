// Package paging lets commands follow the paged routes of the administration API, and divide files into batches.
package paging

import (
	"context"
	"iter"
	"maps"
	"net/http"
	"net/url"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
)

// WalkPages yields the responses to a GET of route. It passes the result of getNext as the parameter after
// until that is empty. An error is the last item.
func WalkPages[Page any](
	ctx context.Context, remote *client.Client, route string, query url.Values, getNext func(*Page) string,
) iter.Seq2[*Page, error] {
	return func(yield func(*Page, error) bool) {
		query := maps.Clone(query)
		for {
			page := new(Page)
			err := remote.CallJSON(ctx, http.MethodGet, route+"?"+query.Encode(), nil, page)
			if !yield(page, err) || err != nil || getNext(page) == "" {
				return
			}
			query.Set("after", getNext(page))
		}
	}
}

// WalkRepositories yields all images of each repository under prefix. An error is the last item. A tag that
// moves between two pages appears on both of its images, or on neither.
func WalkRepositories(ctx context.Context, remote *client.Client, prefix string) iter.Seq2[[]schema.Image, error] {
	return func(yield func([]schema.Image, error) bool) {
		var images []schema.Image
		getNext := func(page *schema.ImageList) string { return page.Next }
		for page, err := range WalkPages(ctx, remote, "/v1/images", url.Values{"prefix": {prefix}}, getNext) {
			if err != nil {
				yield(nil, err)
				return
			}
			for _, image := range page.Images {
				if len(images) > 0 && images[0].Repository != image.Repository {
					if !yield(images, nil) {
						return
					}
					images = nil
				}
				images = append(images, image)
			}
		}
		if len(images) > 0 {
			yield(images, nil)
		}
	}
}
