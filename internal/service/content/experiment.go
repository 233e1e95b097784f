package content

import "github.com/wutong-build/dedupvol/internal/platform/admission"

// Detach returns a copy of a small upload that outlives Close, and its bytes.
func (u *Upload) Detach() (*Upload, []byte) {
	detached := *u
	detached.reservation = admission.Reservation{}
	return &detached, u.memory.retain().data
}
