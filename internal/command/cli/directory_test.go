package cli

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDirectoryHandleIsSharedUntilItsLastUseEnds(t *testing.T) {
	root, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	defer root.Close()
	cache := directoryCache{root: root, entries: map[string]*cachedDirectory{}}
	var shared *os.Root
	require.NoError(t, cache.useDirectory("a/b", func(outer *os.Root) error {
		require.NoError(t, cache.useDirectory("a/b", func(inner *os.Root) error {
			shared = inner
			return nil
		}))
		require.Same(t, outer, shared)
		return outer.WriteFile("file", nil, 0o600)
	}))
	require.FileExists(t, root.Name()+"/a/b/file")
	require.ErrorIs(t, shared.Remove("file"), os.ErrClosed)
	require.Error(t, cache.useDirectory("a/b/file", nil))
	require.Empty(t, cache.entries)
}
