package s3_test

import (
	"math"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

// An SDK reads its credentials for each attempt.
func TestAttemptWithARefreshedTokenUndoesNoLaterWrite(t *testing.T) {
	f := newFixture(t)
	const object = "/" + bucket + "/object"
	scopes, err := auth.ParseScopes([]string{"write,delete:" + bucket + "/"})
	require.NoError(t, err)
	for method, expectedStatus := range map[string]int{http.MethodPut: 200, http.MethodDelete: 204} {
		for range 2 {
			derived, err := f.token.Derive(auth.Terms{Name: "job", Scopes: scopes, Expires: math.MaxInt64})
			require.NoError(t, err)
			f.putObject("object", []byte("later"))
			require.Equal(t, expectedStatus, f.useToken(*derived).sendAttempt(method, time.Now(), method, object, ""))
		}
		f.requireObject("object", []byte("later"))
	}
}
