package blobrpc

import "github.com/wutong-build/dedupvol/internal/storage/blob"

//go:generate go tool msgp -file messages.go -o codec_gen.go -io=false -tests=false -unexported
//msgp:vartuple KeysRequest deleteRequest storedSizeResponse PinResponse positionsResponse position

// KeysRequest names blobs of its receiver.
type KeysRequest struct{ Keys []blob.Key }

type deleteRequest struct {
	Keys []blob.Key
	// Generation is that of the index shard that has unlisted Keys, or zero.
	Generation uint64
}

type storedSizeResponse struct{ StoredSize int64 }

type positionsResponse struct{ Positions []position }

// position is a blob.Position.
type position struct {
	Disk, Extent uint64
	Offset       int64
}

// PinResponse describes a pinned blob.
type PinResponse struct {
	// IsCompressed means that some blocks of the blob are zstd frames.
	IsCompressed bool
	// IsOnDisk means that the blob is outside the data directory, and so probably on a hard disk.
	IsOnDisk bool
	// IsPopular means that other reads have recently pinned the blob. It needs core.Version5.
	IsPopular bool
}
