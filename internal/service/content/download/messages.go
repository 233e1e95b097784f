package download

import (
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

//go:generate go tool msgp -file messages.go -o codec_gen.go -io=false -tests=false -unexported
//msgp:vartuple blockRequest blockRoute blockResponse smallResponse

type blockRequest struct {
	Key blob.Key
	// Size is that of the whole content.
	Size  int64
	Index int64
	// Verify makes the host verify the block too, and so learn that its blob is corrupt.
	Verify bool
	// Cacher, if nonzero, is the requester, which accepts a redirect and caches hot blocks.
	Cacher core.NodeID
	// IsCacheOnly marks a redirected request, which the host serves from its cache.
	IsCacheOnly bool
	// IsBackground means that no client waits for the block.
	IsBackground bool
}

type blockRoute struct {
	// IsHot asks the requester to cache the block, because others will be redirected to it.
	IsHot bool
	// Cachers, if not empty, are the peers to ask instead.
	Cachers []core.NodeID
}

// blockResponse holds an encoded block, unless Route redirects.
type blockResponse struct {
	Data  []byte `msg:",zerocopy"`
	Route blockRoute
}

// smallResponse holds the encoded block of each requested small blob, or an empty one.
type smallResponse struct{ Blocks [][]byte }
