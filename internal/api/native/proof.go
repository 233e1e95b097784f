package native

import (
	"fmt"

	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

// authorizeLink permits a save by hash with the link grant, or else with a proof of possession. Its result does not
// depend on what is stored.
func (h handler) authorizeLink(write *preparedWrite, maskedProof []byte) error {
	if h.token.HasGrantOn(auth.Link, write.target.Path) {
		return nil
	}
	if len(maskedProof) == 0 {
		return h.token.Authorize(auth.Link, write.target.Path)
	}
	if write.size < wire.MinProofSize {
		return fmt.Errorf("%w: a proof requires a declared size of at least %d bytes",
			core.ErrContentMissing, wire.MinProofSize)
	}
	proof := wire.MaskProof(maskedProof, h.token.Secret, write.fingerprint.String())
	if !wire.VerifyProof(proof, write.size, write.fingerprint) {
		return fmt.Errorf("%w: the proof does not match SHA-256 %s, size %d and token %s",
			core.ErrForbidden, write.fingerprint, write.size, h.token.ID)
	}
	return nil
}
