package upload

import (
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

//go:generate go tool msgp -file messages.go -o codec_gen.go -io=false -tests=false -unexported
//msgp:vartuple pullSource smallBlob putRequest copyRequest putResponse uploadResponse uploadRequest uploadCommand

// pullSource names the replicas from which a host copies content.
type pullSource struct {
	Content core.Content
	// IsPaced makes the copy yield to client traffic.
	IsPaced bool
}

// smallBlob is the stored form of small content.
type smallBlob struct {
	Fingerprint core.Fingerprint
	Data        []byte `msg:",zerocopy"`
	// RawSize is the size of the content. Data consists of zstd frames if it is shorter.
	RawSize int
}

// putRequest creates all of Blobs.
type putRequest struct {
	Blobs []smallBlob
	// ExpectedHost must be the blobrpc.Host.Name of the receiver.
	ExpectedHost string
}

// copyRequest creates a replica of each of Contents, which are small.
type copyRequest struct {
	Contents []core.Content
	// IsPaced and ExpectedHost are those of pullSource and putRequest.
	IsPaced      bool
	ExpectedHost string
}

// putResponse has the IDs of the new blobs in the order of the request, and their lowest epoch.
type putResponse struct {
	IDs   []core.BlobID
	Epoch core.Epoch
	// BootID is the blobrpc.Host.BootID of the receiver.
	BootID string
}

type uploadResponse struct {
	Epoch core.Epoch
	// IsPartial marks a progress report, which another response follows.
	IsPartial bool
	// BootID is that of putResponse. A progress report has none.
	BootID string
}

// uploadRequest opens a stream of uploadCommands for one unsealed large blob.
type uploadRequest struct {
	ExpectedSize int64
	BlockSize    int
	// Account names the sender and its client's token. The host shares its memory between accounts.
	Account string
	// ExpectedHost must be the blobrpc.Host.Name of the receiver.
	ExpectedHost string
	IsFragment   bool
	// IsSmallContent means that the replicas of the fragment's content are small blobs.
	IsSmallContent bool
	// IsFromClient means that the fragment is coded from a body that a client is sending. It needs core.Version5.
	IsFromClient bool
}

type commandKind uint8

const (
	commandPing           commandKind = iota
	commandAppend                     // has Checkpoint, Size, IsNew and IsFinal; a stored block follows; no response
	commandPull                       // has Source
	commandSeal                       // has Key and Size
	commandSealFragment               // has Key, Size, Digest and SavedBytes
	commandVerifyFragment             // has Key and Digest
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
	// Digest is the result of a blob.FragmentHasher for a fragment's own bytes.
	Digest core.Fingerprint
	// IsFinal is that of blob.StoredBlock.
	IsFinal bool
	// SavedBytes is the growth of a fragment if its content were not compressed.
	SavedBytes int64
}
