package cli

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"syscall"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/testsupport/nativetest"
)

func requireContent(t *testing.T, name, expected string) {
	t.Helper()
	data, err := os.ReadFile(name)
	require.NoError(t, err)
	require.Equal(t, expected, string(data), name)
}

// blockedPipe cancels a command, and then blocks it until the test ends.
type blockedPipe struct {
	t      *testing.T
	cancel context.CancelFunc
}

func (p blockedPipe) Write(data []byte) (int, error) { return p.Read(data) }

func (p blockedPipe) Read([]byte) (int, error) {
	p.cancel()
	<-p.t.Context().Done()
	return 0, io.ErrClosedPipe
}

func TestCommandsChangeOnlyTheirTargets(t *testing.T) {
	cluster, urls := nativetest.Start(t)
	t.Chdir(t.TempDir())
	t.Setenv("DEDUPVOL_ENDPOINTS", strings.Join(urls, ","))
	t.Setenv(tokenVariable, cluster.RootToken.FormatBearer())
	require.NoError(t, os.CopyFS("source", fstest.MapFS{
		"v1/app": {Data: []byte("1")}, "current/app": {Data: []byte("2")},
	}))
	requireSuccess(t, "put -r source build")

	t.Run("a directory replaces a symbolic link", func(t *testing.T) {
		require.NoError(t, os.CopyFS("linked", fstest.MapFS{
			"v0/app": {Data: []byte("0")}, "current": {Data: []byte("v0"), Mode: fs.ModeSymlink},
			"v1": {Data: []byte("absent"), Mode: fs.ModeSymlink},
		}))
		requireSuccess(t, "get -r build linked")
		requireContent(t, "linked/v0/app", "0")
		requireContent(t, "linked/v1/app", "1")
		requireContent(t, "linked/current/app", "2")
	})

	t.Run("another hard link keeps its attributes", func(t *testing.T) {
		require.NoError(t, os.CopyFS("previous", fstest.MapFS{"app": {Data: []byte("1"), Mode: 0o755}}))
		require.NoError(t, os.MkdirAll("seeded/v1", 0o777))
		require.NoError(t, os.Link("previous/app", "seeded/v1/app"))
		expected := describeTree(t, "previous")
		requireSuccess(t, "get -r build seeded")
		require.Equal(t, expected, describeTree(t, "previous"))
		require.Equal(t, describeTree(t, "source/v1"), describeTree(t, "seeded/v1"))
	})

	t.Run("a directory loses the mode of an earlier tree", func(t *testing.T) {
		require.NoError(t, os.MkdirAll("used/v1", 0o700))
		requireSuccess(t, "put - modeless/v1/app")
		requireSuccess(t, "get -r modeless used")
		require.Equal(t, fs.FileMode(0o700), statEntry(t, "used/v1").Mode().Perm())

		expected := statEntry(t, "source/v1").Mode()
		for _, mode := range []fs.FileMode{expected | 0o022, expected &^ 0o200} {
			require.NoError(t, os.Chmod("used/v1", mode))
			requireSuccess(t, "get -r build used")
			require.Equal(t, expected, statEntry(t, "used/v1").Mode())
		}
	})

	t.Run("a directory loses the private mode of an earlier tree", func(t *testing.T) {
		if !hasDefaultMode(statEntry(t, "source/v1")) {
			t.Skip("with this umask, the directory has a marker")
		}
		require.NoError(t, os.MkdirAll("narrow/v1", 0o700))
		requireSuccess(t, "get -r build narrow")
		require.Equal(t, statEntry(t, "source/v1").Mode(), statEntry(t, "narrow/v1").Mode())
	})

	t.Run("a directory stays private unless all its files were saved in it", func(t *testing.T) {
		for _, line := range []string{
			"cp -r build/v1 moved/renamed", "cp -r build moved/parent", "put -r source moved",
			"put -r source/v1 moved/v1/nested", "put - moved/current/single",
		} {
			requireSuccess(t, line)
		}
		names := []string{"closed/renamed", "closed/parent", "closed/v1", "closed/current"}
		for _, name := range names {
			require.NoError(t, os.MkdirAll(name, 0o700))
		}
		requireSuccess(t, "get -r moved closed")
		for _, name := range names {
			require.Equal(t, fs.FileMode(0o700), statEntry(t, name).Mode().Perm(), name)
		}
	})

	t.Run("a directory that was saved as private stays so without its marker", func(t *testing.T) {
		require.NoError(t, os.MkdirAll("keys/open/secret", 0o777))
		require.NoError(t, os.Chmod("keys/open/secret", 0o700))
		require.NoError(t, os.WriteFile("keys/open/secret/key", []byte("private"), 0o600))
		require.NoError(t, os.MkdirAll("unmarked/open/secret", 0o700))
		for _, line := range []string{
			"put -r keys keys", "cp keys/open/secret/key unmarked/open/secret/key", "get -r unmarked unmarked",
		} {
			requireSuccess(t, line)
		}
		require.Equal(t, fs.FileMode(0o700), statEntry(t, "unmarked/open/secret").Mode().Perm())
		if saved := statEntry(t, "keys/open"); hasDefaultMode(saved) {
			require.Equal(t, saved.Mode(), statEntry(t, "unmarked/open").Mode())
		}
	})

	t.Run("the root of a repeated save is no conflict", func(t *testing.T) {
		for _, line := range []string{
			"protect set frozen/ --immutable", "put -r source/v1 frozen/v1", "put -r source frozen", "cp -r build frozen",
		} {
			requireSuccess(t, line)
		}
	})

	t.Run("the root of a saved tree and its parents stay private", func(t *testing.T) {
		require.NoError(t, os.MkdirAll("home/parent/root", 0o700))
		require.NoError(t, os.WriteFile("home/parent/root/key", []byte("private"), 0o600))
		requireSuccess(t, "put -r home/parent/root cache/parent/root")
		requireSuccess(t, "get -r cache home")
		for _, name := range []string{"home/parent", "home/parent/root"} {
			require.Equal(t, fs.FileMode(0o700), statEntry(t, name).Mode().Perm(), name)
		}
	})

	t.Run("a mask other than the initial umask changes no mode", func(t *testing.T) {
		defer syscall.Umask(syscall.Umask(0o077)) // as a default ACL does, which not every file system has
		requireSuccess(t, "get -r build masked")
		require.Equal(t, describeTree(t, "source/v1"), describeTree(t, "masked/v1"))
	})

	t.Run("spaces around metadata are no conflict", func(t *testing.T) {
		require.NoError(t, os.CopyFS("spaced", fstest.MapFS{"large": {Data: make([]byte, 1<<20+1)}}))
		requireSuccess(t, "protect set release/ --immutable")
		for range 2 {
			requireSuccess(t, "put -r --metadata flags=-O2\t spaced release")
		}
	})

	t.Run("a copy updates an outdated marker", func(t *testing.T) {
		require.NoError(t, os.MkdirAll("private/v1", 0o700))
		for _, line := range []string{"put -r private copied", "cp -r build copied", "get -r copied copied"} {
			requireSuccess(t, line)
		}
		require.Equal(t, statEntry(t, "source/v1").Mode(), statEntry(t, "copied/v1").Mode())
	})

	t.Run("a file descriptor is written in place", func(t *testing.T) {
		log, err := os.Create("log")
		require.NoError(t, err)
		defer log.Close()
		requireFailure(t, fmt.Sprint("get build/v1/app /dev/fd/", log.Fd()), "bad file descriptor")
		inherited, err := syscall.Dup(int(log.Fd())) // without FD_CLOEXEC
		require.NoError(t, err)
		defer os.NewFile(uintptr(inherited), "log").Close()
		require.NoError(t, os.Symlink(fmt.Sprint("/proc/self/fd/", inherited), "stdout"))
		fmt.Fprint(log, "before ")
		requireSuccess(t, "get build/v1/app stdout")
		fmt.Fprint(log, " after")
		requireContent(t, "log", "before 1 after")
	})

	for _, line := range []string{
		"protect rm ", "quota rm ", "retention rm ", "cp -r build ", "put -r source ", "get -r  all",
		"rm --recursive= absent",
	} {
		t.Run("empty value in "+line, func(t *testing.T) { requireFailure(t, line, "is empty") })
	}

	t.Run("all paths", func(t *testing.T) {
		for _, line := range []string{"quota set --all-paths  1TB", "quota rm --all-paths ", "cp -r --all-paths build "} {
			requireSuccess(t, line)
		}
		require.Equal(t, "1", requireSuccess(t, "get v1/app -"))
	})

	t.Run("no count of files includes a marker", func(t *testing.T) {
		requireSuccess(t, "put -r "+t.TempDir()+" marked")
		requireSuccess(t, "put - marked/file")
		require.Regexp(t, `"file_count": ?1,`, requireSuccess(t, "du -s --json marked/"))
		require.Equal(t, "marked/\nmarked/file\n", requireSuccess(t, "rm -r --dry-run marked/"))
		for _, flag := range []string{"--dry-run", "--dry-run=false"} {
			var summary bytes.Buffer
			root := newRootCommand()
			root.Writer, root.ErrWriter = io.Discard, &summary
			require.NoError(t, root.Run(t.Context(), []string{"dedupvol", "rm", "-r", flag, "marked/"}))
			require.Contains(t, summary.String(), " 1 file")
		}
	})

	t.Run("a signal ends a command on a blocked pipe", func(t *testing.T) {
		errs := make(chan error, 2)
		for _, line := range []string{"dedupvol put - piped", "dedupvol get build/v1/app -"} {
			ctx, cancel := context.WithCancel(t.Context())
			root, pipe := newRootCommand(), blockedPipe{t, cancel}
			root.Reader, root.Writer = pipe, pipe
			go func() {
				defer cancel()
				errs <- root.Run(ctx, strings.Fields(line))
			}()
			<-ctx.Done()
		}
		require.ErrorIs(t, <-errs, context.Canceled)
		require.ErrorIs(t, <-errs, context.Canceled)
	})
}
