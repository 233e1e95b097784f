package native_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"

	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/testsupport/nativetest"
)

// packArray encodes an item as a program in another language would.
func packArray(t *testing.T, fields ...any) string {
	encoded, err := msgp.AppendIntf(nil, fields)
	require.NoError(t, err)
	return string(encoded)
}

func (c caller) sendPacked(route, body string) (results []wire.PackedResult) {
	c.t.Helper()
	for data := []byte(c.expectStatus(200, "POST batch/"+route, body).body); len(data) > 0; {
		var result wire.PackedResult
		var err error
		data, err = result.UnmarshalMsg(data)
		require.NoError(c.t, err)
		results = append(results, result)
	}
	return results
}

func listStatuses(results []wire.PackedResult) (statuses []int) {
	for _, result := range results {
		statuses = append(statuses, result.Status)
	}
	return statuses
}

func TestPackedBatch(t *testing.T) {
	cluster, urls := nativetest.Start(t)
	c := caller{t, urls[0], cluster.RootToken.FormatBearer()}
	put := packArray(t, "put", "a", "", 0, []byte("hello"))
	allFields := []any{"delete", "b", "", 0, []byte{}, "", "", map[string]string{}, "", "", "", "", []byte{}}
	require.Len(t, allFields, wire.PackedWriteFieldCount)

	for name, invalid := range map[string]string{
		"repeated path":    put,
		"truncated":        put[:len(put)-1],
		"no array":         "{}",
		"no fields":        packArray(t),
		"unknown kind":     packArray(t, "move", "b"),
		"wrong type":       packArray(t, "delete", 1),
		"wrong size":       packArray(t, "put", "b", "", 2, []byte("x")),
		"data in a link":   packArray(t, "link", "b", hashText("x"), 1, []byte("x")),
		"unknown field":    packArray(t, append(allFields, "")...),
		"huge data length": "\x95\xa3put\xa1b\xa0\x00\xc6\xff\xff\xff\xff",
		"huge map length":  "\x98\xa3put\xa1b\xa0\x00\xc4\x00\xa0\xa0\xdf\xff\xff\xff\xff",
	} {
		require.Contains(t, c.expectStatus(400, "POST batch/write", put+invalid).body, "operation 2", name)
	}
	for _, route := range []string{"write", "read"} {
		c.expectStatus(413, "POST batch/"+route, strings.Repeat(packArray(t, "delete", "a"), wire.MaxPackedItems+1))
		c.expectStatus(413, "POST batch/"+route, strings.Repeat("x", wire.MaxBatchBytes+1), "Expect: 100-continue")
		c.expectStatus(405, "GET batch/"+route, "")
		require.Empty(t, c.sendPacked(route, ""))
	}
	c.expectStatus(400, "POST batch/read", packArray(t, "a", "", ""))
	c.expectStatus(404, "GET files/a", "")

	writes := put + packArray(t, allFields...) + packArray(t, "delete", "\xffhidden") + packArray(t,
		"try-link", "c", hashText("?"))
	require.Equal(t, []int{201, 404, 400, 404}, listStatuses(c.sendPacked("write", writes)))
	reads := c.sendPacked("read",
		packArray(t, "\xffhidden")+packArray(t, "a")+packArray(t, "a", hashText("hello"))+packArray(t, "c")+
			packArray(t, "a", "?"))
	require.Equal(t, []int{400, 200, 304, 404, 400}, listStatuses(reads))
	require.Equal(t, "hello", string(reads[1].Data))
}
