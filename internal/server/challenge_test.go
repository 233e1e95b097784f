//go:build linux

package server

import (
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func TestFileRoutesChallengeWithBasicButStatusPageRoutesDoNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const basic, bearer = `Basic realm="dedupvol"`, `Bearer realm="dedupvol"`
		anonymous := newCaller(t, nodetest.Start(t, 3).Nodes[0], auth.Token{}, slog.DiscardHandler)
		for route, expected := range map[string][]string{
			"/v1/files/a": {basic, bearer},
			"/v1/status":  {bearer},
			"/v1/traffic": {bearer},
			"/v1/shared":  {bearer},
		} {
			require.Equal(t, expected, anonymous.sendRequest("GET "+route, "").Header().Values("WWW-Authenticate"))
		}
	})
}
