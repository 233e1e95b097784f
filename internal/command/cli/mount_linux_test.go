package cli

import (
	"context"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/testsupport/nativetest"
)

// runShell reads a mount from another process, because a process that waits for its own file system can deadlock.
func runShell(t *testing.T, script string) (string, error) {
	output, err := exec.CommandContext(t.Context(), "sh", "-c", script).CombinedOutput()
	return string(output), err
}

func TestMount(t *testing.T) {
	if os.Getuid() != 0 || unix.Access("/dev/fuse", unix.W_OK) != nil {
		t.Skip("the test needs root and /dev/fuse")
	}
	cluster, urls := nativetest.Start(t)
	t.Chdir(t.TempDir())
	t.Setenv("DEDUPVOL_ENDPOINTS", strings.Join(urls, ","))
	t.Setenv(tokenVariable, cluster.RootToken.FormatBearer())
	large, lost := make([]byte, client.MaxBatchFileSize+1), make([]byte, 100)
	random := rand.NewChaCha8([32]byte{})
	_, _ = random.Read(large)
	_, _ = random.Read(lost)
	require.NoError(t, os.CopyFS("source", fstest.MapFS{
		"bin/tool": {Data: []byte("#!/bin/sh\ncat mounted/link\n"), Mode: 0o755}, "bin/data": {Data: []byte("data")},
		"link": {Data: []byte("bin/data"), Mode: fs.ModeSymlink}, "large": {Data: large}, "empty": {Mode: fs.ModeDir},
	}))
	require.NoError(t, os.Mkdir("mounted", 0o700))
	requireSuccess(t, "put --tree --times source tree")

	t.Run("a command runs from the mount, and its reads are prefetched for the next", func(t *testing.T) {
		require.Equal(t, "data", requireSuccess(t, "mount --prefetch-list list tree mounted -- mounted/bin/tool"))
		require.Equal(t, prefetchListHeader+"bin/data\x00bin/tool", requireSuccess(t, "get list -"))
		require.NoError(t, os.WriteFile("wait.sh", []byte("until grep -qrx data cache; do sleep 0.01; done"), 0o600))
		requireSuccess(t, "mount --cache-dir cache --prefetch-list list tree mounted -- timeout 60 sh wait.sh")
		requireEntryCount(t, "mounted", 0)
		_, err := runLine(t, "mount tree/bin mounted -- ls mounted/link")
		require.Equal(t, 2, getExitStatus(err))
		requireSuccess(t, "put - other")
		requireFailure(t, "mount --prefetch-list other tree mounted -- true", "not a prefetch list")
	})

	t.Run("a large file is downloaded whole only if much of it is read", func(t *testing.T) {
		image := make([]byte, 32<<20+1)
		_, _ = random.Read(image)
		require.NoError(t, os.CopyFS("images", fstest.MapFS{"image": {Data: image}}))
		requireSuccess(t, "put --tree images images")
		const mount = "mount --cache-dir image-cache images mounted -- "
		countCached := func() string {
			output, err := runShell(t, "find image-cache -size +1M | wc -l")
			require.NoError(t, err, output)
			return strings.TrimSpace(output)
		}
		require.True(t, string(image[len(image)-5000:]) == requireSuccess(t, mount+"tail -c 5000 mounted/image"))
		require.Equal(t, "0", countCached())
		requireSuccess(t, mount+"cmp images/image mounted/image")
		require.Equal(t, "1", countCached())

		// The script changes the cached copy after the mount has verified it.
		require.NoError(t, os.WriteFile("damage.sh", []byte(`exec 3<mounted/image 2>&1; head -c 1 <&3 >/dev/null
			printf DAMAGED | dd of="$(find image-cache -size +1M)" bs=1M seek=30 conv=notrunc status=none
			cmp images/image mounted/image; true`), 0o600))
		require.Contains(t, strings.ToLower(requireSuccess(t, mount+"sh damage.sh")), syscall.EIO.Error())
		requireSuccess(t, mount+"cmp images/image mounted/image")
	})

	t.Run("a killed command has the exit status that a shell gives", func(t *testing.T) {
		require.NoError(t, os.WriteFile("kill.sh", []byte("kill -KILL $$"), 0o600))
		_, err := runLine(t, "mount tree mounted -- sh kill.sh")
		require.Equal(t, 137, getExitStatus(err))
	})

	t.Run("a mount ends although another mount namespace has a copy of it", func(t *testing.T) {
		if _, err := runShell(t, "unshare -m true"); err != nil {
			t.Skip("the test needs a mount namespace")
		}
		require.NoError(t, os.WriteFile("sandbox.sh", []byte(`unshare -m sh -c 'echo $$ >pid; exec sleep 20' >/dev/null 2>&1 &
			until test -s pid; do sleep 0.01; done`), 0o600))
		requireSuccess(t, "mount tree mounted -- sh sandbox.sh")
		requireEntryCount(t, "mounted", 0)
		output, err := runShell(t, `grep -q fuse.dedupvol "/proc/$(cat pid)/mounts" && kill "$(cat pid)"`)
		require.NoError(t, err, "the command has waited for the other namespace: %s", output)
	})

	t.Run("the limits of the file system and the dot entries are those of a local one", func(t *testing.T) {
		require.Equal(t, "1024\n", requireSuccess(t, "mount tree mounted -- getconf NAME_MAX mounted"))
		require.Equal(t, "4096\n", requireSuccess(t, "mount tree mounted -- stat -f -c %S mounted"))
		require.Equal(t, ".\n..\n", requireSuccess(t, "mount tree mounted -- ls -a mounted/empty"))
	})

	t.Run("the version outlives its path and a node, and a lost file gives EIO", func(t *testing.T) {
		require.NoError(t, os.WriteFile("source/lost", lost, 0o600))
		requireSuccess(t, "put --tree --times source tree")
		require.NotZero(t, cluster.CorruptAllBlobs(lost))
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error, 1)
		go func() { result <- newRootCommand().Run(ctx, strings.Fields("dedupvol mount tree mounted")) }()
		defer func() {
			cancel()
			require.NoError(t, <-result)
		}()
		require.Eventually(t, func() bool {
			_, err := runShell(t, "test -e mounted/bin")
			return err == nil
		}, time.Minute, 10*time.Millisecond)
		output, _ := runShell(t, "cat mounted/lost; touch mounted/new")
		require.Contains(t, strings.ToLower(output), syscall.EIO.Error())
		require.Contains(t, strings.ToLower(output), syscall.EROFS.Error())

		requireSuccess(t, "rm tree")
		cluster.StopNode(0)
		output, err := runShell(t, `list() { (cd $1 && find . -printf '%p %M %T@ %l\n' | sort); }
			diff -r --no-dereference -x lost source mounted && test "$(list source)" = "$(list mounted)"`)
		require.NoError(t, err, output)
	})
}
