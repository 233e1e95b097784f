package blobrpc

import (
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// popularPinCount is the number of recent pins from which a blob is popular. Most files have fewer readers.
const popularPinCount = 3

// Pin lasts until release is called.
type Pin struct {
	Release func()
	// IsCompressed means that some of the pinned blocks are zstd frames.
	IsCompressed bool
	// IsOnDisk means that some of them are probably on a hard disk.
	IsOnDisk bool
	// IsPopular means that other reads have recently pinned them.
	IsPopular bool
}

// NewPin returns the Pin that a host has confirmed with response.
func NewPin(release func(), response PinResponse) Pin {
	return Pin{
		Release: release, IsCompressed: response.IsCompressed, IsOnDisk: response.IsOnDisk, IsPopular: response.IsPopular,
	}
}

// RecordPin counts a pin of the blob of reader, and returns its confirmation.
func (h *Host) RecordPin(reader *blob.Reader) PinResponse {
	info := reader.GetInfo()
	return PinResponse{
		IsCompressed: info.StoredSize < info.Size, IsOnDisk: reader.IsOnDisk(),
		IsPopular: h.pinCounts.RecordRequest(info.Key) >= popularPinCount && h.Endpoint.Versions().IsActive(core.Version5),
	}
}
