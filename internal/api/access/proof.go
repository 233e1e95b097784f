package access

import (
	"fmt"

	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

// authorizeContent permits stored content at path with the link grant, or else with a proof of possession. Its result
// does not depend on what is stored.
func (s *Session) authorizeContent(path core.Path, fingerprint core.Fingerprint, size int64, maskedProof []byte) error {
	if s.token.HasGrantOn(auth.Link, path) {
		return nil
	}
	if len(maskedProof) == 0 {
		return s.token.Authorize(auth.Link, path)
	}
	if size < wire.MinProofSize {
		return fmt.Errorf("%w: a proof requires a declared size of at least %d bytes",
			core.ErrContentMissing, wire.MinProofSize)
	}
	if !wire.VerifyProof(wire.MaskProof(maskedProof, s.token.Secret, fingerprint.String()), size, fingerprint) {
		return fmt.Errorf("%w: the proof does not match SHA-256 %s, size %d and token %s",
			core.ErrForbidden, fingerprint, size, s.token.ID)
	}
	return nil
}
