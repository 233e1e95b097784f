package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAnUnsetHostIsMergedByBootID(t *testing.T) {
	unset, err := parseServeArguments(t, "data: d\n")
	require.NoError(t, err)
	require.Len(t, unset.Node.BootID, 36)
	require.Equal(t, unset.Node.Host, unset.Node.DefaultHost)

	configured, err := parseServeArguments(t, "data: d\nhost: "+unset.Node.Host+"\n")
	require.NoError(t, err)
	require.Equal(t, unset.Node.BootID, configured.Node.BootID)
	require.Empty(t, configured.Node.DefaultHost)
}
