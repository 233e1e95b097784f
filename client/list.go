package client

import (
	"context"
	"iter"
	"net/http"
	"net/url"

	"github.com/wutong-build/dedupvol/internal/api/wire"
)

// ListOptions selects paths.
type ListOptions struct {
	// Prefix is a string prefix: "a" matches "ab" as well as "a/b".
	Prefix string
	// Delimiter, if not empty, groups the paths that contain it after Prefix.
	Delimiter string
	// After excludes the entries that sort at or before it.
	After string
}

// Entry is a file, or a group of paths of which only the common prefix is set, as Path.
type Entry struct {
	File
	IsPrefix bool `json:"is_prefix,omitempty"`
}

// List yields entries in byte order, fetching pages as needed. An error ends the sequence. It is
// not a snapshot: a path written meanwhile may or may not appear.
func (c *Client) List(ctx context.Context, options ListOptions) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		query := url.Values{"prefix": {options.Prefix}, "delimiter": {options.Delimiter}, "after": {options.After}}
		for {
			var page struct {
				Files    []File
				Prefixes []string
				Next     string
			}
			err := c.exchangeJSON(ctx, &request{method: http.MethodGet, route: wire.FilesRoute + "?" + query.Encode()},
				&page)
			if err != nil {
				yield(Entry{}, wrapError("list", options.Prefix, err))
				return
			}
			for len(page.Files)+len(page.Prefixes) > 0 {
				var entry Entry
				if len(page.Files) == 0 || len(page.Prefixes) > 0 && page.Prefixes[0] < page.Files[0].Path {
					entry.Path, entry.IsPrefix, page.Prefixes = page.Prefixes[0], true, page.Prefixes[1:]
				} else {
					entry.File, page.Files = page.Files[0], page.Files[1:]
				}
				if !yield(entry, nil) {
					return
				}
			}
			if page.Next == "" {
				return
			}
			query.Set("after", page.Next)
		}
	}
}
