package oci

import (
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
	"strings"

	"github.com/opencontainers/go-digest"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

// fileView reads a file that was already looked up, and never a placeholder that has replaced it.
type fileView struct {
	access.Volume
	file core.File
}

func (v fileView) Stat(context.Context, core.Path) (core.File, error) { return v.file, nil }

func (v fileView) Get(
	ctx context.Context, path core.Path, selectRange volume.RangeSelector,
) (core.File, io.ReadCloser, error) {
	return v.Volume.Get(ctx, path, func(current core.File) (volume.Range, error) {
		switch {
		case current.Fingerprint != v.file.Fingerprint:
			return volume.Range{}, fmt.Errorf("%w: content %s was deleted", core.ErrNotFound, v.file.Fingerprint)
		case selectRange == nil:
			return volume.Range{Length: current.Size}, nil
		}
		return selectRange(current)
	})
}

// serveFile answers a GET or HEAD with file. It returns core.ErrNotFound if the file is gone.
func (c *call) serveFile(file core.File, fileDigest digest.Digest) error {
	// HTTP lets a server ignore a malformed range, but the conformance suite expects a refusal.
	if header := c.request.Header.Get("Range"); strings.HasPrefix(header, "bytes=") && !strings.Contains(header, ",") {
		if _, isPartial, _ := api.ParseRange(header, math.MaxInt64); !isPartial {
			return fmt.Errorf("%w: %.80q", access.ErrRangeNotSatisfiable, header)
		}
	}
	return api.ServeFile(c.response, c.request, fileView{c.volume, file}, file.Path,
		func(header http.Header, served core.File) {
			for key := range served.Attributes.Metadata {
				header.Del(key)
			}
			header.Set(digestHeader, fileDigest.String())
		})
}
