package native_test

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core/tree"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/platform/compression"
	"github.com/wutong-build/dedupvol/internal/testsupport/nativetest"
)

type tarMember struct {
	tar.Header
	content string
}

func newFileMember(name, content string) tarMember {
	return tarMember{tar.Header{Typeflag: tar.TypeReg, Name: name, Mode: 0o644, Size: int64(len(content))}, content}
}

func newMember(typeFlag byte, name string, mode int64, target string) tarMember {
	return tarMember{Header: tar.Header{Typeflag: typeFlag, Name: name, Mode: mode, Linkname: target}}
}

func encodeTar(t *testing.T, members ...tarMember) string {
	var output strings.Builder
	writer := tar.NewWriter(&output)
	for _, member := range members {
		require.NoError(t, writer.WriteHeader(&member.Header))
		_, err := io.WriteString(writer, member.content)
		require.NoError(t, err)
	}
	require.NoError(t, writer.Close())
	return output.String()
}

// summarizeTar returns a line for each member.
func summarizeTar(t *testing.T, archive string) (lines []string) {
	for reader := tar.NewReader(strings.NewReader(archive)); ; {
		header, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return lines
		}
		require.NoError(t, err)
		content, err := io.ReadAll(reader)
		require.NoError(t, err)
		if len(content) > 20 {
			content = []byte(hashText(string(content)))
		}
		lines = append(lines, strings.TrimSpace(fmt.Sprintf("%s %o %d %s%s", header.Name, header.Mode, header.ModTime.Unix(), header.Linkname, content)))
	}
}

func generateText(seed byte, size int) string {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(content)
	return string(content)
}

func decodeZstd(t *testing.T, frames string) string {
	decoder, err := zstd.NewReader(nil)
	require.NoError(t, err)
	defer decoder.Close()
	data, err := decoder.DecodeAll([]byte(frames), nil)
	require.NoError(t, err)
	return string(data)
}

var zstdHeaders = []string{"Accept-Encoding: zstd", "X-Accept-Frames: true"}

func TestTreesByTarStreams(t *testing.T) {
	cluster, urls := nativetest.Start(t)
	token := cluster.CreateToken(auth.Read|auth.Write|auth.Delete, "team/")
	for name, check := range map[string]func(*testing.T, caller){
		"reads": checkTreeReads, "segments": checkTreeSegments, "times": checkTreeTimes, "paths": checkTreeAsPath,
		"refusals": checkTarRefusals,
	} {
		t.Run(name, func(t *testing.T) { check(t, caller{t, urls[1], token.FormatBearer()}) })
	}
}

func checkTreeReads(t *testing.T, c caller) {
	random, text := generateText(1, 1<<20+1), strings.Repeat("text ", 300_000)
	c.expectStatus(201, "PUT trees/team/r", encodeTar(t,
		newFileMember("lib/z", "0123456789"), newFileMember("./random", random), newMember(tar.TypeDir, "./", 0o750, ""),
		newMember(tar.TypeSymlink, "lib/link", 0, "../../outside"), newFileMember("lib-2/deep/empty", ""),
		newMember(tar.TypeDir, "lib/", 0o2700, ""), newFileMember("text", text)))
	whole := c.expectStatus(200, "GET trees/team/r", "")
	require.Equal(t, []string{
		"./ 750 0", "./lib/ 700 0", "./lib/link 777 0 ../../outside", "./lib/z 644 0 0123456789", "./lib-2/ 755 0",
		"./lib-2/deep/ 755 0", "./lib-2/deep/empty 644 0", "./random 644 0 " + hashText(random), "./text 644 0 " + hashText(text),
	}, summarizeTar(t, whole.body))
	compressed := c.expectStatus(200, "GET trees/team/r", "", zstdHeaders...).body
	require.Less(t, len(compressed), len(random)+len(text)/10)
	require.Equal(t, hashText(whole.body), hashText(decodeZstd(t, compressed)))
	require.Equal(t, whole.header.Get("Etag"), "W/"+c.expectStatus(201, "PUT trees/team/again", whole.body, "X-Tree-Base: team/r").header.Get("Etag"))
	c.expectStatus(304, "GET trees/team/r", "", "If-None-Match: "+whole.header.Get("Etag"))
	c.expectStatus(412, "GET trees/team/r", "", "If-Match: "+hashText("other"))

	for query, expected := range map[string][]string{
		"tar=lib":   {"./ 700 0", "./link 777 0 ../../outside", "./z 644 0 0123456789"},
		"tar=lib/z": {"./z 644 0 0123456789"},
		"select=lib-2/deep/empty&select=./lib/z&select=lib-2/deep/": {
			"./lib/z 644 0 0123456789", "./lib-2/deep/ 755 0", "./lib-2/deep/empty 644 0",
		},
	} {
		require.Equal(t, expected, summarizeTar(t, c.expectStatus(200, "GET trees/team/r?"+query, "").body), query)
	}
	require.Equal(t, `{"path":"lib","type":"directory","mode":"0700","size":0}
{"path":"lib/link","type":"symlink","size":0,"target":"../../outside"}
{"path":"lib/z","type":"file","mode":"0644","size":10,"sha256":"`+hashText("0123456789")+`"}
`, c.expectStatus(200, "GET trees/team/r?list=lib", "").body)
	require.Equal(t, 4, strings.Count(c.expectStatus(200, "GET trees/team/r?children", "").body, "\n"))
	require.Equal(t, "234", c.expectStatus(206, "GET trees/team/r?member=lib/z", "", "Range: bytes=2-4").body)
	require.Equal(t, random[1<<20-1:], c.expectStatus(206, "GET trees/team/r?member=random", "", "Range: bytes=-2").body)
	require.Equal(t, "10", c.expectStatus(200, "HEAD trees/team/r?member=lib/z", "").header.Get("Content-Length"))
	require.Empty(t, c.expectStatus(200, "GET trees/team/r?member=lib-2/deep/empty", "").body)
	for query, status := range map[string]int{
		"member=absent": 404, "member=lib/link/x": 404, "member=../r": 404, "list=absent": 404, "tar=absent": 404, "times": 404,
		"select=lib&select=absent": 404, "member=lib": 400, "member=lib/link": 400, "member=a&list=b": 400, "unknown": 400,
	} {
		c.expectStatus(status, "GET trees/team/r?"+query, "")
	}
	c.expectStatus(403, "GET trees/other/r", "")
}

// checkTreeSegments changes only a mode, so that a block which the versions wrongly share would show.
func checkTreeSegments(t *testing.T, c caller) {
	members := []tarMember{newMember(tar.TypeDir, "./", 0o755, "")}
	for index := range 2100 {
		members = append(members, newFileMember(fmt.Sprintf("./%04d", index), fmt.Sprint(index%50)))
	}
	for range 2 {
		archive := encodeTar(t, members...)
		c.expectStatus(201, "PUT trees/team/s", archive)
		require.Equal(t, summarizeTar(t, archive), summarizeTar(t, c.expectStatus(200, "GET trees/team/s", "").body))
		members[1500].Mode = 0o600
	}
}

func checkTreeTimes(t *testing.T, c caller) {
	member := newFileMember("a/b", "b")
	for _, seconds := range []int64{1000, 2000} {
		member.ModTime = time.Unix(seconds, 0)
		c.expectStatus(201, "PUT trees/team/t?times", encodeTar(t, member))
		require.Equal(t, []string{"./ 755 0", fmt.Sprintf("./b 644 %d b", seconds)},
			summarizeTar(t, c.expectStatus(200, "GET trees/team/t?tar=a", "").body))
	}
	require.Len(t, c.expectStatus(200, "GET trees/team/t?times", "").body, 3*tree.TimeSize)
}

func checkTreeAsPath(t *testing.T, c caller) {
	archive, key := encodeTar(t, newFileMember("a", "12345")), formatKeyHeaders("tar")
	saved := c.expectStatus(201, "PUT trees/team/p/tree", archive, append(key, "If-None-Match: *", "X-Amz-Meta-Commit: abc")...).body
	require.Equal(t, saved, c.expectStatus(201, "PUT trees/team/p/tree", archive, append(key, "If-None-Match: *", "X-Amz-Meta-Commit: abc")...).body)
	c.expectStatus(412, "PUT trees/team/p/tree", archive, "If-None-Match: *")
	for _, description := range []string{
		saved, c.expectStatus(200, "GET files?prefix=team/p/", "").body,
		c.expectStatus(201, "PUT trees/team/p/copy", "", "X-Copy-Source: team/p/tree").body,
	} {
		for _, field := range []string{`"size":5,`, `"tree":{"entry_count":2,"file_count":1}`, `"commit":"abc"`} {
			require.Contains(t, description, field)
		}
	}
	require.Contains(t, c.expectStatus(409, "GET files/team/p/tree", "").body, `"is_tree"`)
	c.expectStatus(409, "HEAD files/team/p/tree", "")
	require.Equal(t, []int{201, 204}, c.applyBatch(formatMove("team/p/tree", "team/p/moved")))
	c.expectStatus(204, "DELETE trees/team/p/copy", "")
	c.expectStatus(404, "HEAD trees/team/p/copy", "")
	require.Equal(t, "12345", c.expectStatus(200, "GET trees/team/p/moved?member=a", "").body)
	c.expectStatus(201, "PUT files/team/p/moved", "file")
	require.Contains(t, c.expectStatus(409, "GET trees/team/p/moved", "").body, `"not_tree"`)
}

func checkTarRefusals(t *testing.T, c caller) {
	file := newFileMember("a", "content")
	valid := encodeTar(t, file)
	sparse := newFileMember("sparse", "")
	sparse.PAXRecords = map[string]string{"XXX.sparse.major": "0", "XXX.sparse.minor": "1", "XXX.sparse.size": "1000000000000", "XXX.sparse.numblocks": "0"}
	var huge strings.Builder
	require.NoError(t, tar.NewWriter(&huge).WriteHeader(&tar.Header{Name: "huge", Size: tree.MaxFileSize + 1}))
	var deep []tarMember
	for index := range 700 { // Each header implies 500 directories.
		deep = append(deep, newFileMember(fmt.Sprint(index)+strings.Repeat("/d", 500), ""))
	}
	for _, refusal := range []struct {
		status        int
		cause, stream string
	}{
		{400, "hard link", encodeTar(t, file, newMember(tar.TypeLink, "b", 0, "a"))},
		{400, "device", encodeTar(t, newMember(tar.TypeChar, "null", 0, ""))},
		{400, "named pipe", encodeTar(t, newMember(tar.TypeFifo, "pipe", 0, ""))},
		{400, "sparse file", strings.ReplaceAll(encodeTar(t, sparse), "XXX.", "GNU.")},
		{400, `the name \"..\"`, encodeTar(t, newFileMember("a/../../b", ""))},
		{400, "absolute path", encodeTar(t, newFileMember("/etc/passwd", ""))},
		{400, "absolute path", encodeTar(t, newMember(tar.TypeDir, "/", 0, ""))},
		{400, "which is a symlink", encodeTar(t, newMember(tar.TypeSymlink, "a", 0, "/etc"), newFileMember("a/b/c", ""))},
		{400, "twice", encodeTar(t, newFileMember("a/b", ""), newMember(tar.TypeSymlink, "a", 0, "/etc"))},
		{400, "twice", encodeTar(t, file, file)},
		{400, "not UTF-8", encodeTar(t, newFileMember("\xff", ""))},
		{400, "end marker", ""},
		{400, "end marker", valid[:515]},
		{400, "end marker", valid[:1024]},
		{400, "end marker", valid[:1536]},
		{400, "continues after", valid + valid},
		{400, "compressed with zstd", string(compression.AppendFrame(nil, []byte(valid)))},
		{400, "not a valid tar", strings.Repeat("text", 1000)},
		{413, "over 1024", encodeTar(t, newFileMember(strings.Repeat("d/", 600)+"a", ""))},
		{413, "is over", huge.String()},
		{413, "entries of the archive", encodeTar(t, deep...)},
	} {
		require.Contains(t, c.expectStatus(refusal.status, "PUT trees/team/refused", refusal.stream).body, refusal.cause)
	}
	c.expectStatus(400, "PUT trees/team/refused?x", valid)
	c.expectStatus(400, "PUT trees/team/refused", valid, "X-Checksum-Sha256: "+hashText(valid))
	c.expectStatus(403, "PUT trees/other/refused", valid)
	c.expectStatus(404, "HEAD trees/team/refused", "")
}

func TestTarStreamOfADamagedTreeEndsWithinAMember(t *testing.T) {
	cluster, urls := nativetest.Start(t)
	c, damaged := caller{t, urls[0], cluster.RootToken.FormatBearer()}, generateText(1, 1000)
	archive := encodeTar(t, newFileMember("a", generateText(2, 1<<20+1)), newFileMember("b", damaged))
	c.expectStatus(201, "PUT trees/damaged", archive)
	require.Positive(t, cluster.CorruptAllBlobs([]byte(damaged)))
	require.Contains(t, c.expectStatus(500, "GET trees/damaged?tar=b", "").body, `"corrupt"`)

	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, c.url+"/v1/trees/damaged", nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+c.token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	received, err := io.ReadAll(response.Body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	reader := tar.NewReader(bytes.NewReader(received))
	for err = nil; err == nil; {
		_, err = reader.Next()
	}
	require.ErrorIs(t, err, io.ErrUnexpectedEOF, "a pipe hides the broken connection from tar")

	require.Contains(t, c.expectStatus(404, "PUT trees/damaged", archive).body, "again with an empty X-Tree-Base")
	c.expectStatus(201, "PUT trees/damaged", archive, "X-Tree-Base: ")
	require.Equal(t, damaged, c.expectStatus(200, "GET trees/damaged?member=b", "").body)
}
