package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBlankVariablesOverrideNothing(t *testing.T) {
	const configText = "data: file\nzone: rack\ntls-cert: tls.crt\ntls-key: tls.key\n"
	expected, err := parseServeArguments(t, configText)
	require.NoError(t, err)
	t.Setenv("DEDUPVOL_TLS_CERT", "")
	t.Setenv("DEDUPVOL_TLS_KEY", "")
	t.Setenv("DEDUPVOL_ZONE", " ")
	t.Setenv("DEDUPVOL_LISTEN", "")
	actual, err := parseServeArguments(t, configText)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
