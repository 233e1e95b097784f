package upload

import "github.com/wutong-build/dedupvol/internal/core"

//go:generate go tool msgp -file offer_format.go -o offer_gen.go -io=false -tests=false -unexported
//msgp:vartuple offerResponse Listing

// offerResponse answers a putRequest with one blob. Without Listing, IsTaken and Put.IDs, the host cannot read the index.
type offerResponse struct {
	// Put always has its BootID.
	Put     putResponse
	Listing *Listing
	// VerifiedBlob, if nonzero, is a replica in Listing that the host has just hashed.
	VerifiedBlob core.BlobID
	// IsTaken means that the host has recently accepted another offer of the content.
	IsTaken bool
}

// Listing has the fields of an index entry, of any age, that a link needs.
type Listing struct {
	Content    core.Content
	LinkEpoch  core.Epoch
	Generation uint64
}
