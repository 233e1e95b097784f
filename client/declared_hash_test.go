package client

import (
	"bytes"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/testsupport/nativetest"
)

func TestDeclaredHashOfOtherStoredContentIsRefused(t *testing.T) {
	cluster, urls := nativetest.Start(t)
	c, ctx := newTestClient(t, cluster.RootToken.FormatBearer(), urls[0]), t.Context()
	for _, size := range []int{maxSingleRequestSize + 1, maxBufferedSize + 1} {
		stored, other := bytes.Repeat([]byte("1"), size), bytes.Repeat([]byte("2"), size)
		options := &WriteOptions{SHA256: strings.ToUpper(formatSHA256(stored))}
		_, err := c.Put(ctx, "stored", bytes.NewReader(stored), options)
		require.NoError(t, err)
		for _, source := range []io.Reader{bytes.NewReader(other), bytes.NewBuffer(other)} {
			_, err = c.Put(ctx, "other", source, options)
			assert.ErrorIs(t, err, ErrHashMismatch)
			var failure *Error
			require.ErrorAs(t, err, &failure)
			assert.Equal(t, Error{Status: 400, Code: "hash_mismatch", Message: failure.Message}, *failure)
		}

		var batch Batch
		batch.PutBytes("other", other, options)
		batch.PutBytes("duplicate", stored, options)
		results, _ := c.ApplyBatch(ctx, &batch)
		require.ErrorIs(t, results[0].Err, ErrHashMismatch)
		require.NoError(t, results[1].Err)
		_, err = c.Stat(ctx, "other")
		require.ErrorIs(t, err, ErrNotFound)

		options.TrustsSHA256 = true
		_, err = c.Put(ctx, "trusted", bytes.NewReader(other), options)
		require.NoError(t, err)
		requireContent(t, c, "trusted", nil, stored)
	}
}
