package deploy_test

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnitStartsOnlyOnMountedDisk(t *testing.T) {
	analyzer, err := exec.LookPath("systemd-analyze")
	if err != nil {
		t.Skip("systemd-analyze is not installed")
	}
	unit, err := os.ReadFile("../../deploy/dedupvol.service")
	require.NoError(t, err)
	checkAssertions := func(dataDirectory string) error {
		relocated := strings.ReplaceAll(string(unit), "/var/lib/dedupvol", dataDirectory)
		assertions := regexp.MustCompile(`(?m)^Assert.*`).FindAllString(relocated, -1)
		return exec.CommandContext(t.Context(), analyzer, append([]string{"condition"}, assertions...)...).Run()
	}
	require.NoError(t, checkAssertions("/proc"))
	require.Error(t, checkAssertions(t.TempDir()))
}
