package acceptance_test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProductionBinaryHasNoFaultInjection(t *testing.T) {
	packages, err := exec.Command("go", "list", "-deps", "../../cmd/dedupvol").Output()
	require.NoError(t, err)
	require.Contains(t, string(packages), "internal/server")
	require.NotContains(t, string(packages), "internal/testsupport/faultinject")
}
