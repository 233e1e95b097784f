package namespace

import (
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
)

// Release is what the index must learn of a removed link. It is encoded as its fields in sequence, since the rows
// of formats 1 and 2 have only the fingerprint.
type Release struct {
	Fingerprint core.Fingerprint
	// Epoch dates the removal in the sums of both the namespace and the index.
	Epoch core.Epoch
}

// MarshalMsg implements codec.Message.
func (r *Release) MarshalMsg(buffer []byte) ([]byte, error) {
	return r.Epoch.MarshalMsg(codec.Append(buffer, &r.Fingerprint))
}

// UnmarshalMsg implements codec.Message. data must end with the Release.
func (r *Release) UnmarshalMsg(data []byte) ([]byte, error) {
	r.Epoch = 0
	remaining, err := r.Fingerprint.UnmarshalMsg(data)
	if err != nil || len(remaining) == 0 {
		return remaining, err
	}
	return r.Epoch.UnmarshalMsg(remaining)
}

// Msgsize implements codec.Message.
func (r *Release) Msgsize() int { return r.Fingerprint.Msgsize() + r.Epoch.Msgsize() }
