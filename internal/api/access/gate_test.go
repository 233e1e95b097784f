package access

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

func TestDerivedTokensUseTheShareOfTheirParent(t *testing.T) {
	controller := admission.New(admission.Limits{RequestCount: 4, MemoryBytes: 1 << 30})
	stored := auth.NewToken("team", auth.Read)
	token := &stored
	for range 2 {
		var err error
		token, err = token.Derive(auth.Terms{Name: "job", Scopes: token.ListScopes(), Expires: math.MaxInt64})
		require.NoError(t, err)
		ctx, request := controller.StartRequest(t.Context(), nil, 0)
		require.NoError(t, Admit(ctx, token))
		require.Equal(t, stored.ID, admission.GetAccountName(ctx))
		request.Finish()
	}
}
