//go:build linux

package server

import (
	"encoding/base64"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// frontEnd holds request lines with the placeholders PREFIX and HASH.
type frontEnd struct{ save, read, list, remove string }

var frontEnds = []frontEnd{
	{
		"PUT /v1/files/PREFIX/HASH", "GET /v1/files/PREFIX/HASH", "GET /v1/files?prefix=PREFIX/",
		"DELETE /v1/files/PREFIX/HASH",
	},
	{"PUT /PREFIX/HASH", "GET /PREFIX/HASH", "GET /PREFIX?list-type=2", "DELETE /PREFIX/HASH"},
	{
		"POST /v2/PREFIX/blobs/uploads/?digest=sha256:HASH", "GET /v2/PREFIX/blobs/sha256:HASH",
		"GET /v2/PREFIX/referrers/sha256:HASH", "DELETE /v2/PREFIX/blobs/sha256:HASH",
	},
}

func expandLine(line, prefix, content string) string {
	return strings.NewReplacer("PREFIX", prefix, "HASH", hashContent(content)).Replace(line)
}

// runAccessTest calls a node other than the one that creates the tokens. Afterwards it requires that
// no debug log holds the secret of a token that the test has used.
func runAccessTest(t *testing.T, test func(t *testing.T, cluster *nodetest.Cluster, root caller) (used []auth.Token)) {
	synctest.Test(t, func(t *testing.T) {
		logFile, err := os.Create(t.TempDir() + "/log")
		require.NoError(t, err)
		defer logFile.Close()
		log := slog.NewTextHandler(logFile, &slog.HandlerOptions{Level: slog.LevelDebug})
		cluster := nodetest.Start(t, 3, func(config *node.Config) { config.Logger = slog.New(log) })
		used := test(t, cluster, newCaller(t, cluster.Nodes[2], cluster.RootToken, log))
		logged, err := os.ReadFile(logFile.Name())
		require.NoError(t, err)
		require.Contains(t, string(logged), "request failed")
		for _, token := range append(used, cluster.RootToken) {
			require.NotContains(t, string(logged), token.Secret[:12])
			require.NotContains(t, string(logged), base64.StdEncoding.EncodeToString([]byte(token.ID+":"+token.Secret)))
		}
	})
}

// requireAccess tries every action on every front end. It expects refusalCode for those outside permitted.
func requireAccess(root caller, token auth.Token, prefix string, permitted auth.Grant, refusalCode int) {
	for index, lines := range frontEnds {
		content := fmt.Sprint(token.ID, index, refusalCode)
		for _, action := range []struct {
			line  string
			grant auth.Grant
		}{{lines.save, auth.Write}, {lines.read, auth.Read}, {lines.list, auth.Read}, {lines.remove, auth.Delete}} {
			body, expected := "", refusalCode
			if action.grant == auth.Write {
				body = content
			} else {
				root.requireSuccess(expandLine(lines.save, prefix, content), content)
			}
			line := expandLine(action.line, prefix, content)
			if permitted&action.grant != 0 {
				root.useToken(token).requireSuccess(line, body)
				continue
			}
			if !strings.Contains(line, " /v") {
				expected = http.StatusForbidden // S3 has no 401
			}
			response := root.useToken(token).sendRequest(line, body)
			require.Equal(root.t, expected, response.Code, "%s with grants %s: %s", line, token.Grants, response.Body)
			exists := root.sendRequest(expandLine(lines.read, prefix, content), "").Code == http.StatusOK
			require.Equal(root.t, action.grant != auth.Write, exists, "the refused %s had an effect", line)
		}
	}
	root.requireSuccess("PUT /v1/files/"+prefix+"/download", "content")
	download := root.sendRequest("POST /-/ui/download?path="+prefix+"/download", "token="+token.FormatBearer(),
		"Content-Type", "application/x-www-form-urlencoded")
	if permitted&auth.Read != 0 {
		refusalCode = http.StatusOK
	}
	require.Equal(root.t, refusalCode, download.Code)
}

func TestGrantsAndPrefixesActAlikeOnAllFrontEnds(t *testing.T) {
	runAccessTest(t, func(_ *testing.T, cluster *nodetest.Cluster, root caller) (used []auth.Token) {
		for _, grant := range []auth.Grant{
			auth.Read, auth.Write, auth.Delete, auth.Link, auth.AllGrants &^ auth.Admin,
		} {
			token := cluster.CreateToken(grant, "team/")
			requireAccess(root, token, "team", grant, http.StatusForbidden)
			requireAccess(root, token, "team2", 0, http.StatusForbidden)
			used = append(used, token)
		}
		return used
	})
}

func TestInvalidTokensAreRefusedOnAllFrontEnds(t *testing.T) {
	runAccessTest(t, func(t *testing.T, cluster *nodetest.Cluster, root caller) []auth.Token {
		revoked, expired := cluster.CreateToken(auth.AllGrants), auth.NewToken("expired", auth.AllGrants)
		expired.Expires = core.NewTimestamp(time.Now().Add(time.Minute))
		require.NoError(t, cluster.Nodes[0].Control.CreateToken(t.Context(), expired))
		requireAccess(root, revoked, "team", auth.AllGrants, 0)
		requireAccess(root, expired, "team", auth.AllGrants, 0)
		require.NoError(t, cluster.Nodes[0].Control.RevokeToken(t.Context(), revoked.ID))
		time.Sleep(time.Second)
		requireAccess(root, revoked, "team", 0, http.StatusUnauthorized)
		time.Sleep(time.Minute)
		valid := cluster.RootToken
		for _, token := range []auth.Token{
			expired,
			{ID: valid.ID, Secret: valid.Secret + "X"},
			{ID: valid.Secret, Secret: valid.ID},
			{ID: valid.FormatBearer(), Secret: valid.Secret},
		} {
			requireAccess(root, token, "team", 0, http.StatusUnauthorized)
		}
		return []auth.Token{revoked, expired}
	})
}

// variablePattern matches the parts of a response that differ between any two requests: hashes, IDs and times.
var variablePattern = regexp.MustCompile(`[0-9a-f]{16,}|[0-9A-Z]{20,}|\d\d:\d\d:[\d.]+`)

// probeContent sends every request that names content by its hash, then uploads it with saveLine, and
// returns the responses.
func probeContent(c caller, content, saveLine string) (responses []string) {
	hash := hashContent(content)
	sendProbe := func(line, body string, headers ...string) int {
		response := c.sendRequest(expandLine(line, "team", content), body, headers...)
		responses = append(responses,
			variablePattern.ReplaceAllString(fmt.Sprintln(line, response.Code, response.Header(), response.Body), "*"))
		return response.Code
	}
	declaration := []string{"X-Checksum-Sha256", hash, "X-Amz-Content-Sha256", hash, "Expect", "100-continue"}
	sendProbe(frontEnds[0].save, "", "X-Checksum-Deploy", "true", "X-Checksum-Sha256", hash)
	sendProbe(frontEnds[0].save, "", "X-Copy-Source", "private/"+hash)
	sendProbe(frontEnds[1].save, "", "X-Amz-Copy-Source", "private/"+hash)
	sendProbe("HEAD /v2/PREFIX/blobs/sha256:HASH", "")
	sendProbe("POST /v2/PREFIX/blobs/uploads/?mount=sha256:HASH", "")
	sendProbe("POST /v2/PREFIX/blobs/uploads/?mount=sha256:HASH&from=private", "")
	sendProbe("PUT /v2/PREFIX/manifests/latest", formatManifest(content), "Content-Type", manifestType)
	for _, lines := range frontEnds {
		require.Equal(c.t, http.StatusBadRequest,
			sendProbe(lines.save, strings.Repeat("?", len(content)), declaration...))
		require.Equal(c.t, http.StatusNotFound, sendProbe(lines.read, ""))
	}
	require.Less(c.t, sendProbe(saveLine, content, declaration...), http.StatusMultipleChoices)
	return responses
}

func TestTokenWithoutLinkCannotObtainOrDetectContent(t *testing.T) {
	runAccessTest(t, func(t *testing.T, cluster *nodetest.Cluster, root caller) []auth.Token {
		limited := root.useToken(cluster.CreateToken(auth.Read|auth.Write|auth.Delete, "team/"))
		root.requireSuccess("PUT /team", "")
		for _, repeatCount := range []int{10, 200_000} {
			for index, lines := range frontEnds {
				stored := strings.Repeat(fmt.Sprint("stored", index), repeatCount)
				absent := strings.Repeat(fmt.Sprint("absent", index), repeatCount)
				for _, private := range frontEnds {
					root.requireSuccess(expandLine(private.save, "private", stored), stored)
				}
				require.Equal(t, probeContent(limited, absent, lines.save), probeContent(limited, stored, lines.save))
			}
		}
		return []auth.Token{limited.token}
	})
}
