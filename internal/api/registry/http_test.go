package registry_test

import (
	"log/slog"
	"net/http"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/oci"
	"github.com/wutong-build/dedupvol/internal/api/registry"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

func init() {
	registry.NewHTTPHandler = func(
		files access.Volume, tokens auth.TokenSource, policies registry.PolicySource, logger *slog.Logger,
	) http.Handler {
		return oci.NewHandler(oci.Config{Volume: files, Tokens: tokens, Policies: policies, Logger: logger})
	}
}
