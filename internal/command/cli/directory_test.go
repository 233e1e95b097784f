package cli

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDirectoryHandleIsSharedUntilItIsUnusedAndOld(t *testing.T) {
	root, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	require.NoError(t, root.MkdirAll("a/b", 0o777))
	cache := newDirectoryCache(root)
	var shared *os.Root
	require.NoError(t, cache.useDirectory("a/b", func(first *os.Root) error {
		shared = first
		return nil
	}))
	require.NoError(t, cache.useDirectory("a/b", func(second *os.Root) error {
		require.Same(t, shared, second)
		for index := range retainedDirectoryCount {
			require.ErrorIs(t, cache.useDirectory(fmt.Sprint(index), nil), os.ErrNotExist)
		}
		return second.WriteFile("file", nil, 0o600)
	}))
	require.FileExists(t, root.Name()+"/a/b/file")
	require.ErrorIs(t, shared.Remove("file"), os.ErrClosed)
	cache.closeHandles()
	require.Empty(t, cache.entries)
}
