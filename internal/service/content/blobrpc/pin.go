package blobrpc

import "github.com/wutong-build/dedupvol/internal/storage/blob"

// Pin lasts until release is called.
type Pin struct {
	Release func()
	// IsCompressed means that some of the pinned blocks are zstd frames.
	IsCompressed bool
	// IsOnDisk means that some of them are probably on a hard disk.
	IsOnDisk bool
}

// NewPin returns the Pin that a host has confirmed with response.
func NewPin(release func(), response PinResponse) Pin {
	return Pin{Release: release, IsCompressed: response.IsCompressed, IsOnDisk: response.IsOnDisk}
}

// DescribePin returns the confirmation for the blob that reader pins.
func DescribePin(reader *blob.Reader) PinResponse {
	info := reader.GetInfo()
	return PinResponse{IsCompressed: info.StoredSize < info.Size, IsOnDisk: reader.IsOnDisk()}
}
