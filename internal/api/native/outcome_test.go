package native_test

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/native"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/testsupport/nativetest"
)

// interceptedVolume lets a test act between the steps of a request.
type interceptedVolume struct {
	access.Volume
	// afterCopy runs once, after the copies of the next batch.
	afterCopy atomic.Pointer[func(context.Context)]
	// refusal fails the next Link, Put, DeleteAll or GetIdempotentResults.
	refusal atomic.Pointer[error]
}

func (v *interceptedVolume) CopyAll(ctx context.Context, requests []volume.CopyRequest) []volume.SaveOutcome {
	if afterCopy := v.afterCopy.Swap(nil); afterCopy != nil {
		defer (*afterCopy)(ctx)
	}
	return v.Volume.CopyAll(ctx, requests)
}

func (v *interceptedVolume) Link(ctx context.Context, request volume.LinkRequest) (volume.SaveResult, error) {
	if refusal := v.refusal.Swap(nil); refusal != nil {
		return volume.SaveResult{}, *refusal
	}
	return v.Volume.Link(ctx, request)
}

func (v *interceptedVolume) Put(ctx context.Context, request volume.PutRequest) (volume.SaveResult, error) {
	if refusal := v.refusal.Swap(nil); refusal != nil {
		return volume.SaveResult{}, *refusal
	}
	return v.Volume.Put(ctx, request)
}

func (v *interceptedVolume) DeleteAll(ctx context.Context, requests []volume.DeleteRequest) []error {
	if refusal := v.refusal.Swap(nil); refusal != nil {
		return slices.Repeat([]error{*refusal}, len(requests))
	}
	return v.Volume.DeleteAll(ctx, requests)
}

func (v *interceptedVolume) GetIdempotentResults(ctx context.Context, refusals []volume.Refusal) []volume.SaveOutcome {
	if refusal := v.refusal.Swap(nil); refusal != nil {
		return slices.Repeat([]volume.SaveOutcome{{Err: *refusal}}, len(refusals))
	}
	return v.Volume.GetIdempotentResults(ctx, refusals)
}

func formatMove(source, target string) string {
	return fmt.Sprintf(`{"op":"copy","path":%q,"source":%[2]q}`+"\n"+`{"op":"delete","path":%[2]q}`, target, source)
}

func TestOutcomesOfInterleavedWrites(t *testing.T) {
	cluster, _ := nativetest.Start(t)
	intercepted := &interceptedVolume{Volume: cluster.Nodes[0].Volume}
	server := httptest.NewServer(native.NewHandler(access.NewGate(intercepted, cluster.Nodes[0].Mirror)))
	defer server.Close()
	runCase := func(name string, test func(c caller, key []string)) {
		t.Run(name, func(t *testing.T) {
			test(caller{t, server.URL, cluster.RootToken.FormatBearer()}, formatKeyHeaders(name))
		})
	}

	runCase("a move keeps a version that it did not copy", func(c caller, key []string) {
		for _, headers := range [][]string{nil, key} {
			c.expectStatus(201, "PUT files/a", "old")
			intercepted.afterCopy.Store(new(func(ctx context.Context) {
				request := volume.PutRequest{Target: volume.Target{Path: "a"}, Body: strings.NewReader("new"), Size: 3}
				_, _ = intercepted.Put(ctx, request) // The read below fails after an error.
			}))
			require.Equal(c.t, []int{201, 424}, c.applyBatch(formatMove("a", "b"), headers...))
			require.Equal(c.t, "new", c.expectStatus(200, "GET files/a", "").body)
		}
	})
	runCase("a resumed move keeps a version that it did not copy", func(c caller, key []string) {
		c.expectStatus(201, "PUT files/a", "old")
		intercepted.refusal.Store(&core.ErrUnavailable)
		// A client repeats only the operations that got 503.
		require.Equal(c.t, []int{503, 503}, c.applyBatch(formatMove("a", "b"), key...))
		c.expectStatus(201, "PUT files/a", "new")
		require.Equal(c.t, []int{201, 424}, c.applyBatch(formatMove("a", "b"), key...))
	})
	runCase("a refused move stays refused", func(c caller, key []string) {
		require.Equal(c.t, []int{404, 424}, c.applyBatch(formatMove("c", "d"), key...))
		c.expectStatus(201, "PUT files/c", "new")
		require.Equal(c.t, []int{404, 424}, c.applyBatch(formatMove("c", "d"), key...))
	})
	for name, firstWrite := range map[string]string{
		"a miss":         `{"op":"link","path":"t","sha256":"` + hashText("absent") + `"}`,
		"a damaged body": `{"op":"put","path":"t","size":1,"sha256":"` + hashText("absent") + `"}` + "\nx",
	} {
		for expectedStatus, expectedBody := range map[int]string{201: "x", 424: "other"} {
			runCase(fmt.Sprint("an upload after a copy and ", name, " gets ", expectedStatus), func(c caller, key []string) {
				c.expectStatus(201, "PUT files/t", "old")
				require.Equal(c.t, 201, c.applyBatch(`{"op":"copy","path":"u","source":"t"}`+"\n"+firstWrite, key...)[0])
				if expectedStatus == 424 {
					c.expectStatus(201, "PUT files/t", "other")
				}
				require.Equal(c.t, []int{expectedStatus}, c.applyBatch(`{"op":"put","path":"t","size":1}`+"\nx", key...))
				require.Equal(c.t, expectedBody, c.expectStatus(200, "GET files/t", "").body)
			})
		}
	}
	runCase("an upload after a failed copy and a forbidden link gets 424", func(c caller, key []string) {
		c.expectStatus(201, "PUT files/x", "old")
		c.token = new(cluster.CreateToken(auth.Read|auth.Write, "x")).FormatBearer()
		batch := `{"op":"copy","path":"x2","source":"x","size":9}` + "\n" +
			`{"op":"link","path":"x","sha256":"` + hashText("new") + `"}`
		require.Equal(c.t, []int{400, 424}, c.applyBatch(batch, key...))
		require.Equal(c.t, []int{424}, c.applyBatch(`{"op":"put","path":"x","size":3}`+"\nnew", key...))
	})
	runCase("an unrecorded 424 is repeated with its predecessor", func(c caller, key []string) {
		for _, batch := range []string{
			`{"op":"copy","path":"y2","source":"y","size":-1}` + "\n" + `{"op":"put","path":"y","size":1}` + "\nx",
			`{"op":"link","path":"z","sha256":"invalid"}` + "\n" + `{"op":"copy","path":"z2","source":"z"}`,
		} {
			intercepted.refusal.Store(&core.ErrUnavailable)
			require.Equal(c.t, []int{503, 503}, c.applyBatch(batch, key...))
			require.Equal(c.t, []int{400, 424}, c.applyBatch(batch, key...))
		}
	})
	runCase("a move whose refusal is unrecorded gets no final 424", func(c caller, key []string) {
		intercepted.refusal.Store(new(fmt.Errorf("%w; %w", core.ErrNoSpace, volume.ErrUnrecorded)))
		require.Equal(c.t, []int{507, 507}, c.applyBatch(formatMove("full", "moved"), key...))
		c.expectStatus(201, "PUT files/full", "content")
		require.Equal(c.t, []int{201, 204}, c.applyBatch(formatMove("full", "moved"), key...))
	})
	runCase("a failed dependency stays failed", func(c caller, key []string) {
		batch := `{"op":"link","path":"v","sha256":"` + hashText("uploaded") + `"}` + "\n" +
			`{"op":"copy","path":"w","source":"v"}`
		require.Equal(c.t, []int{404, 424}, c.applyBatch(batch, key...))
		c.expectStatus(201, "PUT files/v", "uploaded", key...)
		require.Equal(c.t, []int{201, 424}, c.applyBatch(batch, key...))
	})
	runCase("a refused upload stays refused", func(c caller, key []string) {
		intercepted.refusal.Store(&core.ErrQuotaExceeded)
		c.expectStatus(507, "PUT files/e", "content", key...)
		c.expectStatus(507, "PUT files/e", "content", key...)
	})
	runCase("a damaged body fails only its attempt", func(c caller, key []string) {
		key = append(key, "X-Checksum-Sha256: "+hashText("intact"))
		c.expectStatus(400, "PUT files/f", "damaged", key...)
		first := c.expectStatus(201, "PUT files/f", "intact", key...)
		require.JSONEq(c.t, first.body, c.expectStatus(201, "PUT files/f", "intact", key...).body)
	})
	runCase("only an upload follows a miss", func(c caller, key []string) {
		link := append([]string{"X-Checksum-Deploy: true", "X-Checksum-Sha256: " + hashText("missed")}, key...)
		c.expectStatus(404, "PUT files/g", "", link...)
		c.expectStatus(201, "PUT files/h", "missed")
		c.expectStatus(404, "PUT files/g", "", link...)
		first := c.expectStatus(201, "PUT files/g", "missed", key...)
		require.JSONEq(c.t, first.body, c.expectStatus(201, "PUT files/g", "", link...).body)
	})
	runCase("a save by hash keeps its result after reclamation", func(c caller, key []string) {
		c.expectStatus(201, "PUT files/i", "reclaimed")
		key = append(key, "X-Checksum-Deploy: true", "X-Checksum-Sha256: "+hashText("reclaimed"))
		first := c.expectStatus(201, "PUT files/j", "", key...)
		intercepted.refusal.Store(&core.ErrContentMissing)
		require.JSONEq(c.t, first.body, c.expectStatus(201, "PUT files/j", "", key...).body)
		c.expectStatus(400, "PUT files/j", "", append(key, "X-Checksum-Sha256: "+hashText("other"))...)
	})
	runCase("a copy keeps its attributes", func(c caller, key []string) {
		key = append(key, "X-Copy-Source: k")
		c.expectStatus(201, "PUT files/k", "1", "X-Amz-Meta-Version: 1")
		first := c.expectStatus(201, "PUT files/l", "", key...)
		c.expectStatus(201, "PUT files/k", "22", "X-Amz-Meta-Version: 2")
		c.expectStatus(204, "DELETE files/l", "")
		require.JSONEq(c.t, first.body, c.expectStatus(201, "PUT files/l", "", key...).body)
	})
	runCase("an expired key gets no other refusal", func(c caller, key []string) {
		require.Equal(c.t, []int{400, 400}, c.applyBatch(formatMove("m", "n"), key[0], "Idempotency-Expires: 1"))
	})
	runCase("a trailer that a proxy has dropped is required", func(c caller, _ []string) {
		require.Contains(c.t, c.sendPartialPut("p", 0, "Trailer: Other, x-checksum-sha256\r\n", ""), "428")
	})
	runCase("a copy ignores no declared hash or size", func(c caller, _ []string) {
		c.expectStatus(201, "PUT files/q", "old")
		c.expectStatus(400, "PUT files/r", "", "X-Copy-Source: q", "X-Content-Size: 4")
		c.expectStatus(201, "PUT files/r", "", "X-Copy-Source: q", "X-Content-Size: 3")
		require.Equal(c.t, []int{400}, c.applyBatch(`{"op":"copy","path":"r","source":"q","sha256":"`+hashText("")+`"}`))
	})
	runCase("an upload with HTTP 1.0 needs a length", func(c caller, _ []string) {
		connection, err := net.Dial("tcp", server.Listener.Addr().String())
		require.NoError(c.t, err)
		defer connection.Close()
		fmt.Fprintf(connection, "PUT /v1/files/s HTTP/1.0\r\nAuthorization: Bearer %s\r\n"+
			"Transfer-Encoding: chunked\r\n\r\n1\r\nx\r\n0\r\n\r\n", c.token)
		line, _ := bufio.NewReader(connection).ReadString('\n')
		require.Contains(c.t, line, "400")
	})
	runCase("a failed condition reveals no hash", func(c caller, _ []string) {
		c.expectStatus(201, "PUT files/o", "secret")
		require.NotContains(c.t, c.expectStatus(412, "PUT files/o", "", "If-None-Match: *").body, hashText("secret"))
		require.NotContains(c.t, c.expectStatus(412, "DELETE files/o", "", "If-Match: 0").body, hashText("secret"))
	})
}
