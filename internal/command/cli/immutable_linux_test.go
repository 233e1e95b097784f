package cli

import (
	"os"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/testsupport/nativetest"
)

func TestRefusedCommandsChangeNothing(t *testing.T) {
	cluster, urls := nativetest.Start(t)
	t.Chdir(t.TempDir())
	t.Setenv("DEDUPVOL_ENDPOINTS", strings.Join(urls, ","))
	t.Setenv(tokenVariable, cluster.RootToken.FormatBearer())
	link := &fstest.MapFile{Data: []byte("tool"), Mode: os.ModeSymlink}
	require.NoError(t, os.CopyFS(".", fstest.MapFS{
		"same/tool": {Data: []byte("1")}, "same/link": link,
		"bytes/tool": {Data: []byte("2")}, "bytes/added": {},
		"mode/tool": {Data: []byte("1"), Mode: 0o755}, "mode/added": {},
		"more/tool": {Data: []byte("1")}, "more/link": link, "more/added": {},
	}))
	requireSuccess(t, "protect set team/rel --immutable")
	token := cluster.CreateToken(auth.Read|auth.Write|auth.Delete, "team/")
	t.Setenv(tokenVariable, token.FormatBearer())
	for _, line := range []string{
		"put -r . team/builds", "cp -r team/builds/same team/rel/1", "put - team/builds/builds/x", "put - team/a",
	} {
		requireSuccess(t, line)
	}

	for line, message := range map[string]string{
		"cp -r team/builds/bytes team/rel/1":   `immutable: "team/rel/1/tool"`,
		"cp -r team/builds/mode team/rel/1":    "file-mode",
		"cp -r team/builds team":               "inside the source",
		"put -r bytes team/rel/1":              `immutable: "team/rel/1/tool"`,
		"put -r mode team/rel/1":               "file-mode",
		"put -r --if-absent more team/rel/1":   "precondition",
		"rm -r team":                           "immutable",
		"rm --dry-run -r team":                 "immutable",
		"rm --dry-run -r team/rel/1":           "immutable",
		"rm --dry-run team/rel/1/tool":         "immutable",
		"rm --dry-run -r team/rel/1/not-there": "not found",
	} {
		t.Run(line, func(t *testing.T) {
			before := requireSuccess(t, "ls -r team/")
			output, err := runLine(t, line+" -j 1")
			require.ErrorContains(t, err, message)
			require.Empty(t, output)
			require.Equal(t, before, requireSuccess(t, "ls -r team/"))
		})
	}

	for _, line := range []string{
		"put -r more team/rel/1", "cp -r team/builds/more team/rel/1", "cp -r team/builds/bytes team/builds/mode",
		"rm --dry-run -r team/builds", "rm -r team/builds",
	} {
		requireSuccess(t, line)
	}
	writer := cluster.CreateToken(auth.Write, "team/")
	t.Setenv(tokenVariable, writer.FormatBearer())
	requireSuccess(t, "put -r same team/rel/2")
}
