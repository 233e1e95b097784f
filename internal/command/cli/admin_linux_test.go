package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func useFixedResponse(t *testing.T, body string) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, body)
	}))
	t.Cleanup(server.Close)
	t.Setenv("DEDUPVOL_ENDPOINTS", server.URL)
	t.Setenv(tokenVariable, "test")
}

func TestEmptyLifetimeCreatesNoToken(t *testing.T) {
	useFixedResponse(t, "{}")
	requireSuccess(t, "token create name")
	requireFailure(t, "token create --expires-in  name", "--expires-in is empty")
}

func TestFsckSaysWhetherProblemsClearByThemselves(t *testing.T) {
	for problem, expected := range map[string]string{
		"pending_blobs": "clear by themselves", "lost_entries": "unreadable", "dangling_links": "unreadable",
	} {
		useFixedResponse(t, `{"problems": {"`+problem+`": {"count": 1}}}`)
		requireFailure(t, "fsck", expected)
	}
}

func TestHelpListsCompletion(t *testing.T) {
	require.Regexp(t, `\n +completion `, requireSuccess(t, "--help"))
}

func TestAmbiguousArgumentsAreRefused(t *testing.T) {
	useFixedResponse(t, "{}")
	requireSuccess(t, "quota set a/ 1.5TB")
	for line, expected := range map[string]string{
		"quota set a/ 1,5TB":                       "is not a size",
		"backup restore --overwrite --prefix  dir": "--prefix is empty",
		"backup restore --id  dir":                 "--id is empty",
		"trash restore --version  a":               "--version is empty",
		"protect set --trash  a/":                  "--trash is empty",
		"quota ls a/":                              "wrong argument count",
		"node drain":                               "wrong argument count",
		"serve data":                               "wrong argument count",
	} {
		requireFailure(t, line, expected)
	}
}

func TestOKToStopFailsUnlessTheResponseIsOK(t *testing.T) {
	const nodes = `"nodes": [{"id": "1", "host": "store-1"}]`
	useFixedResponse(t, `{"ok_to_stop": true, `+nodes+`}`)
	require.Contains(t, requireSuccess(t, "node ok-to-stop STORE-1"), "OK to stop")
	requireFailure(t, "node ok-to-stop store-1 store-2", `"store-2"`)
	useFixedResponse(t, `{`+nodes+`}`)
	requireFailure(t, "node ok-to-stop --json store-1", "not OK to stop")
}
