// Package compare tells commands whether a stored file is the one that they would save.
package compare

import (
	"context"
	"fmt"
	"maps"
	"strings"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/core"
)

// FindDifference returns "content", the name of a header in which a and b differ, or "".
func FindDifference(a, b *client.File) string {
	if !haveSameContent(a, b) {
		return "content"
	}
	return convertAttributes(a).FindDifference(convertAttributes(b))
}

// FindConflict is FindDifference, but returns "" for files that an immutable prefix takes as the same.
func FindConflict(a, b *client.File) string {
	if !haveSameContent(a, b) {
		return "content"
	}
	return convertAttributes(a).FindConflict(convertAttributes(b))
}

// haveSameContent tells a tree from a file with the bytes of its root node.
func haveSameContent(a, b *client.File) bool {
	return a.SHA256 == b.SHA256 && (a.Tree == nil) == (b.Tree == nil)
}

func convertAttributes(file *client.File) *core.Attributes {
	headers := map[string]string{}
	maps.Copy(headers, file.Headers)
	for name, value := range file.Metadata {
		headers[strings.ToLower(wire.MetadataPrefix+name)] = value
	}
	return &core.Attributes{ContentType: file.ContentType, Metadata: headers}
}

// StatWithHeaders is Stat with File.Headers, which only a listing returns.
func StatWithHeaders(ctx context.Context, remote *client.Client, path string) (client.File, error) {
	for entry, err := range remote.List(ctx, client.ListOptions{Prefix: path, Delimiter: "/"}) {
		if err != nil || entry.Path == path {
			return entry.File, err
		}
		break
	}
	return client.File{}, fmt.Errorf("%w: path %q", client.ErrNotFound, path)
}
