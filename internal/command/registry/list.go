// Package registry lets commands list, pull and push the images of a cluster.
package registry

import (
	"context"
	"iter"
	"net/http"
	"net/url"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
)

// WalkRepositories yields all images of each repository under prefix. An error is the last item.
func WalkRepositories(ctx context.Context, remote *client.Client, prefix string) iter.Seq2[[]schema.Image, error] {
	return func(yield func([]schema.Image, error) bool) {
		var images []schema.Image
		for query := (url.Values{"prefix": {prefix}}); ; {
			var page schema.ImageList
			if err := remote.CallJSON(ctx, http.MethodGet, "/v1/images?"+query.Encode(), nil, &page); err != nil {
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
			if page.Next == "" {
				break
			}
			query.Set("after", page.Next)
		}
		if len(images) > 0 {
			yield(images, nil)
		}
	}
}
