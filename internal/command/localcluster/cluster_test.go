//go:build linux

package localcluster_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/command/cli"
)

// TestMain runs the test binary as dedupvol when a shell of these tests starts it.
func TestMain(m *testing.M) {
	if os.Getenv("RUN_AS_DEDUPVOL") != "" {
		os.Exit(cli.Main())
	}
	m.Run()
}

// shell runs scripts in one directory, with the cluster's environment once that exists.
type shell struct {
	t         *testing.T
	directory string
	basePort  int
}

func newShell(t *testing.T) *shell {
	s := &shell{t: t, directory: t.TempDir()}
	// A listener on the port below a range reserves it against concurrent test runs.
	for s.basePort = 12441; ; s.basePort += 12 {
		listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", s.basePort-1))
		if err == nil {
			t.Cleanup(func() { require.NoError(t, listener.Close()) })
			break
		}
		require.Less(t, s.basePort, 12580, "no free port range: %v", err)
	}
	executable, err := os.Executable()
	require.NoError(t, err)
	require.NoError(t, os.Symlink(executable, s.directory+"/dedupvol"))
	t.Cleanup(func() { s.requireSuccess("[ ! -e .dedupvol/env ] || dedupvol cluster down") })
	return s
}

func (s *shell) runScript(script string) (string, error) {
	command := exec.Command("sh", "-ec", "[ ! -e .dedupvol/env ] || . .dedupvol/env\n"+script)
	command.Dir = s.directory
	command.Env = []string{
		"RUN_AS_DEDUPVOL=1", "GORACE=atexit_sleep_ms=0", fmt.Sprint("PORT=", s.basePort),
		"PATH=" + s.directory + ":" + os.Getenv("PATH"),
	}
	output, err := command.CombinedOutput()
	return string(bytes.TrimSpace(output)), err
}

func (s *shell) requireSuccess(script string) string {
	s.t.Helper()
	output, err := s.runScript(script)
	require.NoError(s.t, err, "%s\n%s", script, output)
	return output
}

func (s *shell) requireFailure(script, expected string) {
	s.t.Helper()
	output, err := s.runScript(script)
	require.Error(s.t, err, script)
	require.Contains(s.t, output, expected)
}

func (s *shell) waitForSuccess(script string) {
	s.t.Helper()
	for start := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		output, err := s.runScript(script)
		if err == nil {
			return
		}
		require.Less(s.t, time.Since(start), 3*time.Minute, "%s\n%s", script, output)
	}
}

func TestClusterLifecycle(t *testing.T) {
	s := newShell(t)
	s.requireSuccess("dedupvol cluster up --nodes 3 --base-port $PORT -- --epoch-interval 500ms --zone saved")
	s.requireSuccess("echo first | dedupvol put - a; dedupvol cluster down; cp -a .dedupvol/node-1/data old; " +
		"dedupvol cluster up; dedupvol cp a b")
	otherPID := s.requireSuccess("cat .dedupvol/node-2/pid")
	for _, damage := range []string{"rm -r data", "rm -r data; cp -a ../../old data"} {
		s.requireSuccess("(cd .dedupvol/node-1; kill -9 $(cat pid); " + damage + "); dedupvol cluster up")
		require.Equal(t, "first", s.requireSuccess("dedupvol --endpoints $AWS_ENDPOINT_URL get b -"))
		s.waitForSuccess("dedupvol fsck")
	}
	require.Equal(t, otherPID, s.requireSuccess("cat .dedupvol/node-2/pid"))
	require.Equal(t, "700 600 600", s.requireSuccess("cd .dedupvol; echo $(stat -c %a node-1/data env secret)"))
	s.requireSuccess("cd .dedupvol; ! grep -a -f secret -e $AWS_SECRET_ACCESS_KEY node-*/log /proc/$(cat " +
		"node-1/pid)/cmdline")

	require.Equal(t,
		"4",
		s.requireSuccess("dedupvol cluster up --nodes 4 >/dev/null; "+
			"dedupvol --endpoints ${DEDUPVOL_ENDPOINTS##*,} node ls | grep -c saved"))
	s.requireFailure("dedupvol node remove node-2", "drain")
	s.requireSuccess("dedupvol node drain node-2")
	s.waitForSuccess("dedupvol node remove node-2")
	s.waitForSuccess("grep 'dedupvol: .* was removed' .dedupvol/node-2/log")
	s.requireFailure("dedupvol cluster up", "start it with an empty one")
	require.Contains(t, s.requireSuccess("dedupvol status --json"), `"file_count": 2`)
}

func TestAdministrationCommands(t *testing.T) {
	s := newShell(t)
	s.requireFailure("dedupvol cluster up --base-port $PORT -- --data x", "--data")
	s.requireFailure("dedupvol cluster up --nodes 2 --base-port $PORT -- --dead-timout 1s", "dead-timout")
	s.requireFailure("dedupvol cluster up --zones 3", "only 2 nodes")
	s.requireSuccess("dedupvol cluster up --zones 2; dedupvol token create --prefix a,b/ team >token")
	require.Regexp(t, `node-2 +zone-2`, s.requireSuccess("dedupvol node ls"))
	s.requireFailure("dedupvol init --peer 127.0.0.1:$((PORT+1)) --secret-file .dedupvol/secret", "already initialized")
	s.requireFailure("dedupvol cluster down other-directory", "wrong argument count")
	const recoverToken = "DEDUPVOL_TOKEN= dedupvol token recover --peer 127.0.0.2:$((PORT+3))"
	s.requireFailure("DEDUPVOL_SECRET=other$(cat .dedupvol/secret) "+recoverToken, "secret")
	require.Equal(t, "2", s.requireSuccess(recoverToken+
		" --secret-file .dedupvol/secret >recovered; dedupvol --token-file recovered token ls | grep -c admin"))
	s.requireSuccess("dedupvol --token-file token put token a,b/file")
	s.requireFailure("dedupvol --token-file token put token a/file", "outside the prefixes")
	require.NotContains(t, s.requireSuccess("dedupvol token revoke $(cat token); dedupvol token ls"), "team")
	s.waitForSuccess("dedupvol retention set --dry-run a 1s | grep a,b/file")
	require.Regexp(t, `"a" +1s`,
		s.requireSuccess("dedupvol stat a,b/file; dedupvol retention set a 1s; dedupvol retention ls"))
	s.waitForSuccess("dedupvol status | grep '^Files  *0 '")
	s.requireSuccess("dedupvol retention rm a")
	s.requireFailure(`dedupvol retention set "$UNSET" 1d`, "--all-paths")
	require.Regexp(t, `"" +1d`, s.requireSuccess(`dedupvol retention set --all-paths "" 1d; dedupvol retention ls`))
	s.requireFailure("dedupvol fsck --json", `"converged": false`) // the content awaits reclamation

	var metrics strings.Builder
	for _, port := range []int{s.basePort, s.basePort + 2} {
		response, err := http.Get(fmt.Sprintf("http://127.0.0.1:%d/-/metrics", port))
		require.NoError(t, err)
		_, err = io.Copy(&metrics, response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
	}
	require.Contains(t, metrics.String(), "dedupvol_node_blobs 1\n")
	require.Contains(t, metrics.String(), `dedupvol_cluster_shards{kind="index"} 4`)
}

func TestSIGTERMFinishesAnUpload(t *testing.T) {
	s := newShell(t)
	s.requireSuccess("dedupvol cluster up --nodes 3 --base-port $PORT")
	token := s.requireSuccess("echo $DEDUPVOL_TOKEN")
	connection, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", s.basePort))
	require.NoError(t, err)
	defer connection.Close()
	fmt.Fprintf(connection,
		"PUT /v1/files/a HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\n"+
			"Content-Length: 4\r\n\r\n", token)
	_, err = connection.Read(make([]byte, 1))
	require.NoError(t, err)

	s.requireSuccess("kill $(cat .dedupvol/node-1/pid)")
	s.waitForSuccess("! dedupvol --endpoints $AWS_ENDPOINT_URL --retry-timeout 1s ls")
	fmt.Fprint(connection, "body")
	response, err := io.ReadAll(connection)
	require.NoError(t, err)
	require.Contains(t, string(response), "201 Created")
	require.Equal(t, "body", s.requireSuccess("dedupvol get a -"))
}

func TestAddedNodeGetsTheRotatedSecret(t *testing.T) {
	s := newShell(t)
	s.requireSuccess("dedupvol cluster up --nodes 2 --base-port $PORT; " +
		"sed s/^/new/ .dedupvol/secret >.dedupvol/secret.next")
	s.waitForSuccess(`[ $(dedupvol node ls | grep -cE ' [0-9a-f]{8},[0-9a-f]{8}$') = 2 ]`)
	s.requireSuccess("mv .dedupvol/secret.next .dedupvol/secret")
	s.waitForSuccess(`[ $(dedupvol node ls | grep -cE ' [0-9a-f]{8}$') = 2 ]`)
	s.requireSuccess("dedupvol cluster up --nodes 3; grep -q ^new .dedupvol/secret")
}
