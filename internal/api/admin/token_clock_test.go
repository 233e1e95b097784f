package admin_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

const deriveRequest = `POST /v1/token/derive {"ttl": "5m", "allow": ["read:a/"]}`

func TestOneWrongClockChangesNoTokenExpiry(t *testing.T) {
	for _, offset := range []time.Duration{2 * time.Hour, -2 * time.Hour} {
		nodeCount := 0
		runWithCluster(t, 3, func(t *testing.T, f *fixture) {
			token := auth.NewToken("expiring", auth.AllGrants)
			token.Expires = core.NewTimestamp(time.Now().Add(10 * time.Minute))
			require.NoError(t, f.Nodes[1].Control.CreateToken(t.Context(), token))
			time.Sleep(time.Minute)
			f.bearer = token.FormatBearer()
			f.requireCode(http.StatusOK, "GET /v1/tokens")

			f.StopNode(1)
			f.StopNode(2)
			f.requireCode(http.StatusOK, deriveRequest)
			time.Sleep(10 * time.Minute)
			f.requireCode(http.StatusUnauthorized, deriveRequest)
		}, func(config *node.Config) {
			if nodeCount++; nodeCount == 1 {
				config.Clock = func() time.Time { return time.Now().Add(offset) }
			}
		})
	}
}

func TestFirstTokenCheckAfterAStartIgnoresAWrongClock(t *testing.T) {
	for offset, expected := range map[time.Duration]int{time.Hour: http.StatusOK, -time.Hour: http.StatusUnauthorized} {
		runWithCluster(t, 3, func(t *testing.T, f *fixture) {
			token := auth.NewToken("expiring", auth.AllGrants)
			token.Expires = core.NewTimestamp(time.Now().Add(offset / 2))
			require.NoError(t, f.Nodes[0].Control.CreateToken(t.Context(), token))
			time.Sleep(10 * time.Second)
			f.StopNode(0)
			time.Sleep(10 * time.Second)
			require.NoError(t, f.StartNode(0, func(config *node.Config) {
				config.Clock = func() time.Time { return time.Now().Add(offset) }
			}))
			f.bearer = token.FormatBearer()
			f.requireCode(expected, "GET /v1/tokens")
		})
	}
}

func TestTokenLifetimesStartAtTheTimeOfTheMajority(t *testing.T) {
	var offset atomic.Int64
	readClusterClock := func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
	runWithCluster(t, 3, func(t *testing.T, f *fixture) {
		time.Sleep(time.Minute)
		offset.Store(int64(time.Hour)) // time.Now, which the front end has, stays behind.
		time.Sleep(10 * time.Second)
		for _, line := range []string{
			deriveRequest, `POST /v1/tokens {"name": "a", "grants": ["read"], "expires_in": "5m"}`,
		} {
			require.WithinDuration(t, readClusterClock().Add(5*time.Minute), fetchJSON[schema.Token](f, line).Expires,
				2*time.Second, line)
		}
	}, func(config *node.Config) { config.Clock = readClusterClock })
}

func TestJWTExpiresByTheTimeOfTheMajority(t *testing.T) {
	issuer := startIssuer(t)
	cluster := nodetest.Start(t, 2, func(config *node.Config) { // time.Now, which the front end has, is behind.
		config.Clock = func() time.Time { return time.Now().Add(2 * time.Hour) }
	})
	f := &fixture{Cluster: cluster, t: t, bearer: cluster.RootToken.FormatBearer()}
	f.requireCode(http.StatusOK, formatRule("builds", issuer.url, "owner=acme"))
	f.requireCode(http.StatusUnauthorized, formatExchange(issuer.signClaims(""), ""))
	laterExpiry := fmt.Sprintf(`, "exp": %d`, time.Now().Add(3*time.Hour).Unix())
	f.requireCode(http.StatusOK, formatExchange(issuer.signClaims(laterExpiry), ""))
}
