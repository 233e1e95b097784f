package admin

import (
	"crypto/sha256"
	"encoding/hex"
	"net/http"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
)

// identifyCluster needs no token, because its caller does not know yet whom it would send the token to.
func (h *Handler) identifyCluster(*http.Request) (any, error) {
	hash := sha256.Sum256([]byte(h.config.Router.Endpoint().Cluster().String()))
	return schema.ClusterIdentity{IDHash: hex.EncodeToString(hash[:])}, nil
}
