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

// AcceptsZstd reports whether a client has declared that it decodes several frames, and gives zstd at least the
// weight of the identity encoding. Accept-Encoding alone is no proof: aiohttp and httpx offer zstd by default, and
// decode only the first frame.
func AcceptsZstd(header http.Header) bool {
	if !strings.EqualFold(header.Get(wire.AcceptFramesHeader), "true") {
		return false
	}
	zstdWeight, _ := findEncodingWeight(header, wire.ZstdEncoding)
	identityWeight, isListed := findEncodingWeight(header, "identity")
	if !isListed {
		identityWeight, _ = findEncodingWeight(header, "*")
	}
	return zstdWeight > 0 && zstdWeight >= identityWeight
}

// findEncodingWeight returns the weight that Accept-Encoding gives to coding. A malformed weight is zero.
func findEncodingWeight(header http.Header, coding string) (weight float64, isListed bool) {
	for _, value := range header["Accept-Encoding"] {
		for element := range strings.SplitSeq(strings.ToLower(value), ",") {
			name, parameter, hasWeight := strings.Cut(element, ";")
			if strings.TrimSpace(name) != coding {
				continue
			}
			if !hasWeight {
				return 1, true
			}
			weight, err := strconv.ParseFloat(strings.TrimPrefix(strings.TrimSpace(parameter), "q="), 64)
			if err == nil && weight <= 1 {
				return weight, true
			}
			return 0, true
		}
	}
	return 0, false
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
	// Replicas may hold different frames, so the tag is weak, and an offset into them identifies nothing.
	header.Set("Etag", "W/"+header.Get("Etag"))
	delete(header, "Accept-Ranges")
	delete(header, "Content-Length")
	if size != core.UnknownSize {
		header.Set("Content-Length", strconv.FormatInt(size, 10))
	}
}
