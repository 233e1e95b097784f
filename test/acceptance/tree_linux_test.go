package acceptance_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wutong-build/dedupvol/test/testcluster"
)

// createTreeSource returns a directory of several leaves, of whose files every 50th depends on version.
func createTreeSource(t *testing.T, version int) string {
	directory, files := t.TempDir(), fstest.MapFS{}
	for index := range 300 {
		seed := fmt.Sprint(index)
		if index%50 == 0 {
			seed += fmt.Sprint("/", version)
		}
		files[fmt.Sprint(index%10, "/", index)] = &fstest.MapFile{Data: testcluster.GenerateContent(seed, 2000)}
	}
	require.NoError(t, os.CopyFS(directory, files))
	return directory
}

func TestForcedRecoveryOfTrees(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{NodeCount: 3})
	runLine, sources := newLineRunner(t, cluster), []string{createTreeSource(t, 0), createTreeSource(t, 1)}
	requireTree := func(version int) {
		target := filepath.Join(t.TempDir(), "tree")
		runLine(fmt.Sprint("get -r v", version, " ", target))
		output, err := exec.Command("diff", "-r", sources[version], target).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	runLine("put --tree " + sources[0] + " v0")
	runLine("put --tree --base v0 " + sources[1] + " v1")
	expectedCount := cluster.WaitForConvergence().EntryCount

	lost := cluster.WaitForHolders(testcluster.GenerateContent("1", 2000), 2) // Both versions have that file.
	cluster.DiscardHost(lost[0])
	cluster.DiscardHost(lost[1])
	cluster.RetryCommand("recover", "declare-lost", lost[0].Host, lost[1].Host)
	cluster.AddNode()
	cluster.AddNode()
	cluster.RetryCommand("recover", "resume")
	report, _ := cluster.RunCommand("fsck") // It exits with an error.
	require.Regexp(t, `path "v[01]", (a node|member ".*") of the tree`, string(report))

	cluster.RetryCommand("put", "--tree", sources[1], "v1")
	requireTree(1)
	cluster.RetryCommand("put", "--tree", sources[0], "v0")
	requireTree(0)
	require.Equal(t, expectedCount, cluster.WaitForConvergence().EntryCount)
	runLine("rm v0")
	require.Less(t, cluster.WaitForConvergence().EntryCount, expectedCount)
	requireTree(1)
	runLine("rm v1")
	cluster.RequireContents()
}

func TestMountWithoutRoot(t *testing.T) {
	if _, err := exec.LookPath("fusermount3"); err != nil || unix.Access("/dev/fuse", unix.W_OK) != nil {
		t.Skip("the test needs fusermount3 and /dev/fuse")
	}
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{NodeCount: 3})
	newLineRunner(t, cluster)("put --tree " + createTreeSource(t, 0) + " tree")
	directory, err := os.MkdirTemp("", "dedupvol-test-") //nolint:usetesting // Another user cannot enter t.TempDir.
	require.NoError(t, err)
	mountPoint := filepath.Join(directory, "mounted")
	defer os.RemoveAll(directory)
	defer func() { _ = unix.Unmount(mountPoint, unix.MNT_DETACH) }()
	binary, err := os.ReadFile(cluster.NewCommand().Path)
	require.NoError(t, err)
	require.NoError(t, os.Chmod(directory, 0o777))
	require.NoError(t, os.CopyFS(directory, fstest.MapFS{"dedupvol": {Data: binary, Mode: 0o755}}))
	runScript := func(script string) string {
		command := exec.Command("sh", "-ec", script)
		command.Dir, command.Env = directory, slices.Concat(cluster.NewCommand().Env, []string{"PATH=" + os.Getenv("PATH"), "TMPDIR=" + directory})
		if os.Getuid() == 0 {
			const nobody = 65534
			command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
		}
		output, err := command.Output()
		if err != nil {
			return fmt.Sprintf("%v: %s", err, output)
		}
		return string(output)
	}
	if runScript("mkdir mounted; test -w /dev/fuse") != "" {
		t.Skip("only root may open /dev/fuse")
	}
	const mount = "exec 2>&1; ./dedupvol mount tree mounted -- "
	require.Equal(t, string(testcluster.GenerateContent("1", 2000)), runScript(mount+"cat mounted/1/1"))
	require.Empty(t, runScript(mount+"fusermount3 -u mounted"))
	// A process that outlives the command keeps the mount busy.
	require.Empty(t, runScript(mount+`sh -c 'exec 3<mounted/1/1; sleep 60 >/dev/null 2>&1 & echo $! >pid'; kill "$(cat pid)"`))
	require.Empty(t, runScript("ls mounted"))
}
