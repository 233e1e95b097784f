package fragment

import (
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

//go:generate go tool msgp -file messages.go -o codec_gen.go -io=false -tests=false -unexported
//msgp:vartuple cellRequest cellResponse lease searchRequest searchResponse foundBlob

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
	// IsSequential means that the sender also reads the cells around this one, so the disk should load them too.
	IsSequential bool
}

type cellResponse struct {
	Data []byte `msg:",zerocopy"`
	// pooled holds Data on the sender.
	pooled *buffer.Buffer `msg:"-"`
}

// ReleaseBuffers implements rpc.PooledResponse.
func (r *cellResponse) ReleaseBuffers() { r.pooled.Release() }

// lease identifies one reader's pin of a fragment.
type lease struct {
	Key blob.Key
	ID  uint64
}

type searchRequest struct{ Fingerprints []core.Fingerprint }

type searchResponse struct{ Blobs []foundBlob }

// foundBlob is an intact blob. Identity has the first bytes of a fragment, and is empty for a replica.
type foundBlob struct {
	Key      blob.Key
	Size     int64
	Identity []byte
}
