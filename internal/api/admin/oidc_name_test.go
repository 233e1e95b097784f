package admin_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func TestRuleNameThatNoURLCanAddressIsRefused(t *testing.T) {
	cluster, issuer := nodetest.Start(t, 2), startIssuer(t)
	root := &fixture{Cluster: cluster, t: t, bearer: cluster.RootToken.FormatBearer()}
	request := formatRule("name", issuer.url, "owner=acme")
	for _, name := range []string{".", "..", "/"} {
		renamed := strings.Replace(request, `"name": "name"`, `"name": "`+name+`"`, 1)
		require.Contains(t, root.requireCode(http.StatusBadRequest, renamed), "URL")
	}
	root.requireCode(http.StatusOK, strings.Replace(request, `"name": "name"`, `"name": "../"`, 1))
	root.requireCode(http.StatusNoContent, "DELETE /v1/oidc/..%2F")
}
