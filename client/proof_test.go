package client

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/testsupport/nativetest"
)

type countingBody struct {
	io.ReadCloser
	byteCount *atomic.Int64
}

func (b countingBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	b.byteCount.Add(int64(count))
	return count, err
}

func TestProofOfPossession(t *testing.T) {
	cluster, urls := nativetest.Start(t)
	root, ctx := newTestClient(t, cluster.RootToken.FormatBearer(), urls[0]), t.Context()
	var sentBytes atomic.Int64
	counting := startMock(t, func(w http.ResponseWriter, r *http.Request) {
		r.Body = countingBody{r.Body, &sentBytes}
		newProxy(t, urls[0]).ServeHTTP(w, r)
	})
	deriveClient := func(endpoint string) *Client {
		token, err := root.DeriveToken(ctx, "", time.Hour, "read,write:job/")
		require.NoError(t, err)
		return newTestClient(t, token.Bearer, endpoint)
	}
	pool := generateBytes(3<<20 + 5)
	small, large := pool[:200<<10+1], pool
	for path, content := range map[string][]byte{
		"other/short": pool[:100], "other/small": small, "other/large": large,
	} {
		_, err := root.Put(ctx, path, bytes.NewReader(content), nil)
		require.NoError(t, err)
	}

	t.Run("duplicates are not sent", func(t *testing.T) {
		job := deriveClient(counting)
		for _, content := range [][]byte{small, large} {
			for _, options := range []*WriteOptions{
				nil, {SHA256: formatSHA256(content)}, {SHA256: formatSHA256(content), TrustsSHA256: true},
			} {
				for _, source := range []io.Reader{bytes.NewReader(content), bytes.NewBuffer(content)} {
					result, err := job.Put(ctx, "job/copy", source, options)
					require.NoError(t, err)
					require.True(t, result.Deduplicated)
				}
			}
			requireContent(t, job, "job/copy", nil, content)
		}
		require.Zero(t, sentBytes.Load())
		job = deriveClient(urls[0])
		job.minOverlapSize = 2 << 20
		result, err := job.Put(ctx, "job/overlapped", bytes.NewReader(large), nil)
		require.NoError(t, err)
		require.True(t, result.Deduplicated)
		_, err = job.Put(ctx, "job/new", bytes.NewReader(large[1:]), nil)
		require.NoError(t, err)
		requireContent(t, job, "job/new", nil, large[1:])
	})

	t.Run("guards", func(t *testing.T) {
		job, sibling := deriveClient(urls[0]), deriveClient(urls[0])
		sendProof := func(sender, prover *Client, path string, content []byte) error {
			digest := sha256.New()
			digest.Write(content)
			proof := wire.MaskProof(wire.ComputeProof(digest), prover.secret, formatSHA256(content))
			return sender.runWrite(wire.Link, 0, func(write *writeState) error {
				call := write.newRequest(http.MethodPut, formatFileRoute(path), nil)
				call.declareLink(formatSHA256(content), int64(len(content)))
				call.header.Set(wire.ProofHeader, base64.StdEncoding.EncodeToString(proof))
				return sender.exchangeJSON(ctx, call, nil)
			})
		}
		require.NoError(t, sendProof(job, job, "job/proved", small))
		require.ErrorIs(t, sendProof(job, job, "other/proved", small), ErrForbidden)
		require.ErrorIs(t, sendProof(job, job, "job/short", pool[:100]), ErrContentMissing)
		for _, content := range [][]byte{small, small[1:]} { // Stored and absent content get the same answer.
			require.ErrorIs(t, sendProof(sibling, job, "job/replayed", content), ErrForbidden)
			_, err := job.Link(ctx, "job/linked", formatSHA256(content), nil)
			require.ErrorIs(t, err, ErrForbidden)
		}
		otherBytes := bytes.NewReader(pool[1 : len(small)+1])
		options := &WriteOptions{SHA256: formatSHA256(small), TrustsSHA256: true} // so that the server decides
		_, err := job.Put(ctx, "job/declared", otherBytes, options)
		require.ErrorIs(t, err, ErrHashMismatch)
	})
}
