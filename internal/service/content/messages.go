package content

import (
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

//go:generate go tool msgp -file messages.go -o codec_gen.go -io=false -tests=false -unexported
//msgp:vartuple storedSizeResponse

//msgp:vartuple keysRequest probeResponse putRequest putResponse uploadResponse uploadRequest uploadCommand pullSource blockRequest blockRoute blockResponse pinResponse
//msgp:vartuple cellRequest lease codingJob codingResult

type keysRequest struct{ Keys []blob.Key }

type probeResponse struct {
	Presence []core.Presence
	// Host is the Config.Host of the node that answers.
	Host string
}

type storedSizeResponse struct{ StoredSize int64 }

// pullSource names the replicas from which a host copies content.
type pullSource struct {
	Content core.Content
	// IsPaced makes the copy yield to client traffic.
	IsPaced bool
}

// putRequest creates a small blob from Data or, if that is empty, from Source. The host chooses the
// blob ID, so a duplicated request cannot bring back the ID of a deleted blob.
type putRequest struct {
	Fingerprint core.Fingerprint
	Data        []byte `msg:",zerocopy"`
	Source      pullSource
	// ExpectedHost must be the Config.Host of the receiver.
	ExpectedHost string
	// RawSize is the size of the content. Data is a zstd frame if it is shorter.
	RawSize int
}

type putResponse struct {
	ID    core.BlobID
	Epoch core.Epoch
}

type uploadResponse struct {
	Epoch core.Epoch
	// IsPartial marks a progress report, which another response follows.
	IsPartial bool
}

// uploadRequest opens a stream of uploadCommands for one unsealed large blob.
type uploadRequest struct {
	ExpectedSize int64
	BlockSize    int
	// Account names the sender and its client's token. The host shares its memory between accounts.
	Account string
	// ExpectedHost must be the Config.Host of the receiver.
	ExpectedHost string
	IsFragment   bool
	// IsSmallContent means that the replicas of the fragment's content are small blobs.
	IsSmallContent bool
}

type commandKind uint8

const (
	commandPing         commandKind = iota
	commandAppend                   // has Checkpoint, Size, IsNew and IsFinal; a stored block follows; no response
	commandPull                     // has Source
	commandSeal                     // has Key and Size
	commandSealFragment             // has Key, Size, Digest and SavedBytes
)

type uploadCommand struct {
	Kind       commandKind
	Checkpoint [32]byte
	Source     pullSource
	Key        blob.Key
	// Size counts the content bytes of the block or of the blob.
	Size int64
	// IsNew means that the upload is expected to be sealed.
	IsNew bool
	// Digest is the SHA-256 of a fragment's own bytes.
	Digest core.Fingerprint
	// IsFinal is that of blob.StoredBlock.
	IsFinal bool
	// SavedBytes is the growth of a fragment if its content were not compressed.
	SavedBytes int64
}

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

type pinResponse struct {
	// IsCompressed means that some blocks of the blob are zstd frames.
	IsCompressed bool
	// IsOnDisk means that the blob is outside the data directory, and so probably on a hard disk.
	IsOnDisk bool
}

// cellRequest asks for Length bytes at Offset of one block of a fragment.
type cellRequest struct {
	Key    blob.Key
	Stripe int64
	Offset int
	Length int
	// Verify asks for the whole cell. The host verifies it, and so learns that its blob is corrupt.
	Verify bool
	// IsBackground means that no client waits for the cell.
	IsBackground bool
}

// lease identifies one reader's pin of a fragment.
type lease struct {
	Key blob.Key
	ID  uint64
}

// codingJob asks a node to create fragments of Content.
type codingJob struct {
	Content core.Content
	Scheme  core.Scheme
	// Targets has the node for each fragment index, or zero for a fragment that is not needed.
	Targets []core.NodeID
}

type codingResult struct {
	Encoding core.Encoding
	Epoch    core.Epoch
	// IsPartial marks a keepalive, which another result follows.
	IsPartial bool
	// IsUncongested means that small requests hardly slow the rebuilds of the node.
	IsUncongested bool
}
