//go:build linux

package localcluster_test

import (
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/command/localcluster"
)

func TestNewClusterOverwritesNoFile(t *testing.T) {
	const content = `{"owner": "another program"}`
	for _, name := range []string{"env", "secret", "cluster.json", "node-7/log"} {
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, fstest.MapFS{name: {Data: []byte(content)}}))
		_, err := localcluster.Start(t.Context(), localcluster.Config{Directory: directory})
		require.ErrorContains(t, err, "does not belong to a local cluster", name)
		data, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(t, err)
		require.Equal(t, content, string(data))
	}
}
