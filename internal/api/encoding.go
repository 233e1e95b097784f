package api

import (
	"io"
	"net"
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

func acceptsBlocks(header http.Header) bool {
	weight, _ := findEncodingWeight(header, wire.BlocksEncoding)
	return weight > 0
}

// writeBody is io.Copy that also accepts a volume.BlockReader.
func writeBody(w io.Writer, body io.Reader) (total int64, _ error) {
	blocks, yieldsBlocks := body.(volume.BlockReader)
	if !yieldsBlocks {
		return io.Copy(w, body)
	}
	for {
		block, start, err := blocks.ReadBlock()
		if err != nil || block.RawSize == 0 {
			return total, err
		}
		header := wire.BlockHeader{StoredSize: uint32(len(block.Data)), RawSize: uint32(block.RawSize), Checkpoint: start}
		count, err := (&net.Buffers{header.Encode(), block.Data}).WriteTo(w)
		if total += count; err != nil {
			return total, err
		}
	}
}

// setEncodingHeaders amends the headers of a whole file if body yields zstd frames or blocks.
func setEncodingHeaders(header http.Header, body io.Reader) {
	size, coding := core.UnknownSize, wire.BlocksEncoding
	switch body := body.(type) {
	case volume.BlockReader:
	case volume.FrameReader:
		var isFramed bool
		if size, isFramed = body.DescribeFrames(); !isFramed {
			return
		}
		coding = wire.ZstdEncoding
	default:
		return
	}
	header.Set("Content-Encoding", coding)
	header[wire.SizeHeader] = header["Content-Length"]
	// Replicas may hold different frames, so the tag is weak, and an offset into them identifies nothing.
	header.Set("Etag", "W/"+header.Get("Etag"))
	delete(header, "Accept-Ranges")
	delete(header, "Content-Length")
	if size != core.UnknownSize {
		header.Set("Content-Length", strconv.FormatInt(size, 10))
	}
}
