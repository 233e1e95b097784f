package native_test

import (
	"bufio"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/testsupport/nativetest"
)

type caller struct {
	t          *testing.T
	url, token string
}

type reply struct {
	header http.Header
	body   string
}

func hashText(text string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(text))) }

// expectStatus sends a request whose line is "METHOD ROUTE", with ROUTE relative to /v1/.
func (c caller) expectStatus(status int, line, body string, headers ...string) reply {
	c.t.Helper()
	method, route, _ := strings.Cut(line, " ")
	request, err := http.NewRequestWithContext(c.t.Context(), method, c.url+"/v1/"+route, strings.NewReader(body))
	require.NoError(c.t, err)
	request.Header.Set("Authorization", "Bearer "+c.token)
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Set(name, value)
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	require.Equal(c.t, status, response.StatusCode, "%.80s %.80q: %s", line, headers, data)
	return reply{response.Header, string(data)}
}

// sendPartialPut declares size bytes, sends only body, and returns the first status line.
func (c caller) sendPartialPut(path string, size int, headers, body string) string {
	connection, err := net.Dial("tcp", strings.TrimPrefix(c.url, "http://"))
	require.NoError(c.t, err)
	defer connection.Close()
	_, err = fmt.Fprintf(connection,
		"PUT /v1/files/%s HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n%s\r\n%s",
		path, c.token, size, headers, body)
	require.NoError(c.t, err)
	if body != "" {
		require.NoError(c.t, connection.(*net.TCPConn).CloseWrite())
	}
	line, err := bufio.NewReader(connection).ReadString('\n')
	require.NoError(c.t, err)
	return line
}

func TestAPI(t *testing.T) {
	cluster, urls := nativetest.Start(t)
	limited := cluster.CreateToken(auth.Read|auth.Write, "team/")
	for name, check := range map[string]func(*testing.T, caller){
		"paths": checkPaths, "reads": checkReads, "writes": checkWrites, "invalid": checkInvalidInput,
		"batch":  checkBatch,
		"grants": func(t *testing.T, root caller) { checkGrants(t, root, limited) },
	} {
		t.Run(name, func(t *testing.T) { check(t, caller{t, urls[1], cluster.RootToken.FormatBearer()}) })
	}
}

func checkPaths(t *testing.T, c caller) {
	paths := []string{"p/ +%?#é\n", "p/../a", "p/./a", "p//a", "p/a", "p/a/"}
	for _, path := range paths {
		c.expectStatus(201, "PUT files/"+(&url.URL{Path: path}).EscapedPath(), path)
	}
	var page struct {
		Files []struct{ Path, SHA256 string }
		Next  string
	}
	for _, path := range paths {
		require.Equal(t, path, c.expectStatus(200, "GET files/"+url.PathEscape(path), "").body)
		require.NoError(t, json.Unmarshal([]byte(c.expectStatus(200,
			"GET files?prefix=p/&limit=1&after="+url.QueryEscape(page.Next), "").body), &page))
		require.Equal(t, []struct{ Path, SHA256 string }{{path, hashText(path)}}, page.Files)
	}
	require.JSONEq(t, `{"files":[],"prefixes":["p/"],"next":""}`,
		c.expectStatus(200, "GET files?prefix=p&delimiter=/", "").body)
}

func checkReads(t *testing.T, c caller) {
	etag := c.expectStatus(201, "PUT files/r", "0123456789", "Content-Type: text/html",
		"X-Amz-Meta-Commit: abc").header.Get("ETag")
	require.Equal(t, `"`+hashText("0123456789")+`"`, etag)
	header := c.expectStatus(200, "HEAD files/r", "").header
	for name, expected := range map[string]string{
		"ETag": etag, "Content-Length": "10", "Content-Type": "text/html", "X-Amz-Meta-Commit": "abc",
		"Content-Security-Policy": "sandbox", "X-Content-Type-Options": "nosniff",
	} {
		require.Equal(t, expected, header.Get(name))
	}
	require.Equal(t, "789", c.expectStatus(206, "GET files/r", "", "Range: bytes=-3", "If-Range: "+etag).body)
	c.expectStatus(200, "GET files/r", "", "Range: bytes=-3", `If-Range: "other"`)
	require.Equal(t, "bytes */10",
		c.expectStatus(416, "GET files/r", "", "Range: bytes=10-").header.Get("Content-Range"))
	c.expectStatus(304, "GET files/r", "", `If-None-Match: "other", W/`+etag)
	c.expectStatus(304, "GET files/r", "", "If-Modified-Since: "+header.Get("Last-Modified"))
	c.expectStatus(412, "GET files/r", "", "If-Match: W/"+etag)
}

func checkWrites(t *testing.T, c caller) {
	link := []string{"X-Checksum-Deploy: True", "X-Checksum-Sha256: " + strings.ToUpper(hashText("first"))}
	c.expectStatus(404, "PUT files/w", "", link...)
	once := []string{
		"If-None-Match: *", "Idempotency-Key: k", fmt.Sprint("Idempotency-Expires: ", time.Now().Unix()+600),
	}
	c.expectStatus(201, "PUT files/w", "first", append(once, link[1], "Content-Type: a/b")...)
	require.Contains(t, c.expectStatus(201, "PUT files/w2", "", link...).body, `"deduplicated":true`)
	require.Contains(t, c.expectStatus(201, "PUT files/w3", "", "X-Copy-Source: w").body, `"content_type":"a/b"`)
	c.expectStatus(412, "PUT files/w", "second", "If-None-Match: *")
	c.expectStatus(412, "DELETE files/w", "", `If-Match: "foreign"`)
	c.expectStatus(201, "PUT files/w", "second", "If-Match: "+hashText("first"))
	c.expectStatus(201, "PUT files/w", "first", once...)
	require.Equal(t, "second", c.expectStatus(200, "GET files/w", "").body, "a repeated key must not apply again")
	c.expectStatus(204, "DELETE files/w", "")
	c.expectStatus(404, "DELETE files/w", "")
	require.Equal(t, "first", c.expectStatus(200, "GET files/w3", "").body)
}

func checkInvalidInput(t *testing.T, c caller) {
	c.expectStatus(201, "PUT files/i", "original")
	for _, header := range []string{
		"X-Checksum-Sha256: " + hashText("other"), "X-Checksum-Sha256: 12", "X-Checksum-Sha256: ",
		"X-Checksum-Deploy: yes",
		"X-Checksum-Deploy: true", "X-Copy-Source: ", "X-Content-Size: 3", "Content-Range: bytes 0-1/2",
		"Idempotency-Key: k",
		"X-Amz-Meta-Large: " + strings.Repeat("x", 9000),
	} {
		c.expectStatus(400, "PUT files/i", "", header)
		c.expectStatus(400, "PUT files/i", "body", header)
	}
	require.Contains(t, c.expectStatus(400, "DELETE files/i", "", "Idempotency-Key: k", "Idempotency-Expires: 5").body,
		"key_expired")
	for _, path := range []string{"", "%ffhidden", "a%00", "i?query", strings.Repeat("a", 1025)} {
		c.expectStatus(400, "PUT files/"+path, "body")
	}
	c.expectStatus(400, "GET files?prefix=%ff", "")
	c.expectStatus(400, "GET files?limit=-1", "")
	c.expectStatus(405, "POST files/i", "")
	c.expectStatus(401, "DELETE files/i", "", "Authorization: Bearer "+c.token+"x")
	require.Contains(t, c.sendPartialPut("i", 100, "", "short"), "400")
	require.Contains(t, c.sendPartialPut("i", 10<<20, "", "short"), "400")
	require.Contains(t, c.sendPartialPut("i", 2<<40, "Expect: 100-continue\r\n", ""), "413")
	require.Equal(t, "original", c.expectStatus(200, "GET files/i", "").body)
}

func checkGrants(t *testing.T, root caller, token auth.Token) {
	c, checksum := caller{t, root.url, token.FormatBearer()}, "X-Checksum-Sha256: "+hashText("secret")
	root.expectStatus(201, "PUT files/g", "secret")
	require.Contains(t, root.sendPartialPut("g2", 6, checksum+"\r\nExpect: 100-continue\r\n", ""), "201")
	require.Contains(t, c.sendPartialPut("team/a", 6, checksum+"\r\nExpect: 100-continue\r\n", ""), "100")
	root.expectStatus(400, "PUT files/g3", "SECRET", checksum)
	c.expectStatus(403, "PUT files/team/a", "", checksum, "X-Checksum-Deploy: true")
	c.expectStatus(403, "PUT files/team/a", "", "X-Copy-Source: g")
	require.Contains(t, c.expectStatus(201, "PUT files/team/a", "secret").body, `"deduplicated":false`)
	for _, line := range []string{"GET files/g", "PUT files/g", "GET files", "DELETE files/team/a"} {
		c.expectStatus(403, line, "")
	}
	require.Contains(t, c.expectStatus(200, "POST batch", `{"op":"delete","path":"team/a"}`).body, `"status":403`)
	c.expectStatus(200, "GET files/team/a",
		"", "Authorization: Basic "+base64.StdEncoding.EncodeToString([]byte(token.ID+":"+token.Secret)))
}

func checkBatch(t *testing.T, c caller) {
	put := `{"op":"put","path":"b1","size":3}` + "\r\n\na\n\r\n\r\n"
	for _, invalid := range []string{
		put, "{", `{"op":"move"}`, `{"op":"put","path":"b2","size":9}`, `{"op":"delete","path":"b2","if_match":"*"}`,
	} {
		c.expectStatus(400, "POST batch", put+invalid)
	}
	for path, status := range map[string]int{
		`\udce9`: 400, `\uD83D\u0041`: 400, `\\\ud83d`: 400, `\ud83d\uDE00`: 200, `\\udce9`: 200,
	} {
		c.expectStatus(status, "POST batch", `{"op":"delete","path":"`+path+`"}`)
	}
	c.expectStatus(413, "POST batch", put+strings.Repeat(" ", 4<<20), "Expect: 100-continue")
	c.expectStatus(404, "GET files/b1", "")
	var batch struct{ Results []struct{ Status int } }
	require.NoError(t, json.Unmarshal([]byte(c.expectStatus(200, "POST batch", put+`{"op":"delete","path":"b2"}`).body),
		&batch))
	require.Equal(t, []struct{ Status int }{{201}, {404}}, batch.Results)
	require.Equal(t, "\na\n", c.expectStatus(200, "GET files/b1", "").body)
}
