package oci

import (
	"fmt"
	"math"
	"net/http"
	"strings"

	"github.com/opencontainers/go-digest"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/core"
)

// serveFile answers a GET or HEAD with file. It is a registry.Sender.
func (c *call) serveFile(source access.FileSource, file core.File, fileDigest digest.Digest) error {
	// HTTP lets a server ignore a malformed range, but the conformance suite expects a refusal.
	if header := c.request.Header.Get("Range"); strings.HasPrefix(header, "bytes=") && !strings.Contains(header, ",") {
		if _, isPartial, _ := api.ParseRange(header, math.MaxInt64); !isPartial {
			return fmt.Errorf("%w: %.80q", access.ErrRangeNotSatisfiable, header)
		}
	}
	return api.ServeFile(c.response, c.request, source, file.Path,
		func(header http.Header, served core.File) {
			for key := range served.Attributes.Metadata {
				header.Del(key)
			}
			header.Set(digestHeader, fileDigest.String())
		})
}
