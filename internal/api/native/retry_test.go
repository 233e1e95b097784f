package native_test

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/testsupport/nativetest"
)

func formatKeyHeaders(key string) []string {
	return []string{"Idempotency-Key: " + key, fmt.Sprint("Idempotency-Expires: ", time.Now().Unix()+600)}
}

// applyBatch returns the status of each operation.
func (c caller) applyBatch(body string, headers ...string) (statuses []int) {
	c.t.Helper()
	var batch struct{ Results []struct{ Status int } }
	require.NoError(c.t, json.Unmarshal([]byte(c.expectStatus(200, "POST batch", body, headers...).body), &batch))
	for _, result := range batch.Results {
		statuses = append(statuses, result.Status)
	}
	return statuses
}

func TestRepeatedCopyGetsItsResultWithoutTheSource(t *testing.T) {
	cluster, urls := nativetest.Start(t)
	c := caller{t, urls[0], cluster.RootToken.FormatBearer()}
	headers := append(formatKeyHeaders("key"), "X-Copy-Source: source")
	refusedHeaders := append(formatKeyHeaders("refused"), "X-Copy-Source: source")
	c.expectStatus(404, "PUT files/copy", "", refusedHeaders...)
	c.expectStatus(201, "PUT files/source", "content", "Content-Type: a/b")
	c.expectStatus(404, "PUT files/copy", "", refusedHeaders...)
	first := c.expectStatus(201, "PUT files/copy", "", headers...)
	c.expectStatus(204, "DELETE files/source", "")
	require.JSONEq(t, first.body, c.expectStatus(201, "PUT files/copy", "", headers...).body)
	c.expectStatus(404, "PUT files/other", "", headers...)
}

func TestBatchOrdersACopyAndTheWritesOfItsSource(t *testing.T) {
	cluster, urls := nativetest.Start(t)
	c := caller{t, urls[0], cluster.RootToken.FormatBearer()}
	const (
		putSource    = `{"op":"put","path":"a","size":3}` + "\nnew\n"
		copySource   = `{"op":"copy","path":"b","source":"a"}` + "\n"
		deleteSource = `{"op":"delete","path":"a"}` + "\n"
	)
	for round := range 20 {
		c.expectStatus(201, "PUT files/a", fmt.Sprint(round))
		key := formatKeyHeaders(fmt.Sprint(round))
		require.Equal(t, []int{201, 204}, c.applyBatch(copySource+deleteSource, key...))
		require.Equal(t, []int{201, 204}, c.applyBatch(copySource+deleteSource, key...))
		require.Equal(t, fmt.Sprint(round), c.expectStatus(200, "GET files/b", "").body)
	}
	require.Equal(t, []int{201, 201}, c.applyBatch(putSource+copySource))
	require.Equal(t, "new", c.expectStatus(200, "GET files/b", "").body)

	require.Equal(t, []int{400, 424}, c.applyBatch(`{"op":"copy","path":"\u0000","source":"a"}`+"\n"+deleteSource))
	c.expectStatus(400, "POST batch", deleteSource+copySource)
	c.expectStatus(200, "GET files/a", "")
}
