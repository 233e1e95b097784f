package download

import (
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

//go:generate go tool msgp -file messages.go -o codec_gen.go -io=false -tests=false -unexported
//msgp:vartuple blockRequest blockRoute blockResponse smallResponse findRequest
//msgp:vartuple blockKey joinRequest treePosition relayRequest rangeRequest rangeResponse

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
	// pooled holds Data on the sender.
	pooled *buffer.Buffer `msg:"-"`
}

// ReleaseBuffers implements rpc.PooledResponse.
func (r *blockResponse) ReleaseBuffers() { r.pooled.Release() }

// smallResponse holds the encoded block of each requested small blob, or an empty one.
type smallResponse struct{ Blocks [][]byte }

// findRequest asks for small replicas, whatever their blob IDs are.
type findRequest struct{ Fingerprints []core.Fingerprint }

// blockKey names a block of some content.
type blockKey struct {
	Fingerprint core.Fingerprint
	Size        int64
	Index       int64
}

// joinRequest asks a tracker to add Node to the tree of the reads that start at the block Tree.
type joinRequest struct {
	Tree blockKey
	Node core.NodeID
}

// treePosition is zero for a read that should not use a tree.
type treePosition struct {
	// Rank exceeds that of every earlier member.
	Rank  int64
	Depth int
	// Parents has the parent, and then the spare ones. It is empty for the root.
	Parents []core.NodeID
}

// relayRequest asks for encoded block Index. A relay fetches it only if Rank exceeds its own.
type relayRequest struct {
	Tree  blockKey
	Index int64
	Rank  int64
}

// rangeRequest asks for Length content bytes at Start of block Index.
type rangeRequest struct {
	Content core.Content
	Index   int64
	Start   int
	Length  int
}

type rangeResponse struct {
	Data []byte `msg:",zerocopy"`
}
