package probe

import (
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

//go:generate go tool msgp -file messages.go -o codec_gen.go -io=false -tests=false -unexported
//msgp:vartuple probeRequest probeResponse

type probeRequest struct {
	Keys []blob.Key
	// VerifiesBytes asks the host to read the blobs. IsLarge describes their contents.
	VerifiesBytes bool
	IsLarge       bool
}

type probeResponse struct {
	Presence []core.Presence
	// Host is the blobrpc.Host.Name of the node that answers.
	Host string
	// Unverified has, in ascending order, the indexes of the blobs that are present and still being read.
	Unverified []int
	// BootID is the blobrpc.Host.BootID of the node that answers.
	BootID string
	// RecentlyVerified is neither set nor read. It keeps the position of a field that version 4 sends.
	RecentlyVerified []int
}
