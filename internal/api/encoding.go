package api

import (
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

// acceptsZstd reports whether Accept-Encoding names zstd with a nonzero weight. A wildcard does not count.
func acceptsZstd(header http.Header) bool {
	for _, value := range header["Accept-Encoding"] {
		for element := range strings.SplitSeq(strings.ToLower(value), ",") {
			name, parameter, hasWeight := strings.Cut(element, ";")
			if strings.TrimSpace(name) == wire.ZstdEncoding {
				return !hasWeight || strings.ContainsAny(parameter, "123456789")
			}
		}
	}
	return false
}

// setEncodingHeaders amends the headers of a whole file if body yields zstd frames.
func setEncodingHeaders(header http.Header, body io.Reader) {
	frames, ok := body.(volume.FrameReader)
	if !ok {
		return
	}
	size, isFramed := frames.DescribeFrames()
	if !isFramed {
		return
	}
	header.Set("Content-Encoding", wire.ZstdEncoding)
	header[wire.SizeHeader] = header["Content-Length"]
	// Replicas may hold different frames, so an offset into them identifies nothing.
	delete(header, "Accept-Ranges")
	delete(header, "Content-Length")
	if size != core.UnknownSize {
		header.Set("Content-Length", strconv.FormatInt(size, 10))
	}
}
