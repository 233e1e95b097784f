package reapi

import (
	"testing"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/testsupport/reapitest"
)

func TestRepeatedOutputDirectoriesAreListedOnce(t *testing.T) {
	result := &remote.ActionResult{}
	for index := range 10 {
		result.OutputDirectories = append(result.OutputDirectories, &remote.OutputDirectory{
			TreeDigest: reapitest.ComputeDigest([]byte{byte(index % 2)}), RootDirectoryDigest: reapitest.ComputeDigest([]byte{byte(index % 3)}),
		})
	}
	listed, err := listOutputs(result)
	require.NoError(t, err)
	require.Len(t, listed.trees, 2)
	require.Len(t, listed.roots, 3)
}
