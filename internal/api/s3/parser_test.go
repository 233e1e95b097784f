package s3

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"hash"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/smithy-go/encoding/httpbinding"
	"github.com/minio/minio-go/v7/pkg/signer"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

var (
	testToken   = &auth.Token{ID: "ID", Secret: "secret"}
	signingTime = time.Date(2026, 1, 2, 3, 4, 5, 0, time.UTC)
)

type testTokenSource struct{}

func (testTokenSource) LookupToken(_ context.Context, id string) (*auth.Token, error) {
	if id != testToken.ID {
		return nil, core.ErrUnauthenticated
	}
	return testToken, nil
}

// signRequest returns a request that the AWS SDK signed at signingTime, and the same one presigned.
func signRequest(t testing.TB, path string, query url.Values) (signed, presigned *http.Request) {
	credentials := aws.Credentials{AccessKeyID: testToken.ID, SecretAccessKey: testToken.Secret}
	sdkSigner := v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
	signed, err := http.NewRequest(http.MethodGet,
		"http://localhost/"+httpbinding.EscapePath(path, false)+"?"+query.Encode(), nil)
	require.NoError(t, err)
	presignedURL, _, err := sdkSigner.PresignHTTP(t.Context(), credentials, signed, unsignedPayload,
		"s3", "us-east-1", signingTime)
	require.NoError(t, err)
	presigned, err = http.NewRequest(http.MethodGet, presignedURL, nil)
	require.NoError(t, err)
	signed.Header.Set(payloadHashHeader, unsignedPayload)
	require.NoError(t, sdkSigner.SignHTTP(t.Context(), credentials, signed, unsignedPayload,
		"s3", "us-east-1", signingTime))
	return signed, presigned
}

func authenticateAfter(request *http.Request, delay time.Duration) error {
	_, err := newVerifier(testTokenSource{}).authenticateRequest(request, request.URL.Query(), signingTime.Add(delay))
	return err
}

func TestSignatureValidityPeriod(t *testing.T) {
	signed, presigned := signRequest(t, "bucket/key", url.Values{"X-Amz-Expires": {"3600"}})
	require.NoError(t, authenticateAfter(signed, 14*time.Minute))
	require.Equal(t, requestTimeTooSkewed, classifyError(authenticateAfter(signed, 16*time.Minute)))
	require.Equal(t, requestTimeTooSkewed, classifyError(authenticateAfter(signed, -16*time.Minute)))
	require.NoError(t, authenticateAfter(presigned, 59*time.Minute))
	require.ErrorContains(t, authenticateAfter(presigned, 61*time.Minute), "expired")
	require.ErrorContains(t, authenticateAfter(presigned, -16*time.Minute), "not valid before")
	_, presigned = signRequest(t, "bucket/key", url.Values{"X-Amz-Expires": {"604801"}})
	require.ErrorContains(t, authenticateAfter(presigned, 0), "X-Amz-Expires")
}

func FuzzSignatureAgreesWithSDK(f *testing.F) {
	f.Add("bucket/a b+c%//é", "x y+&=", "~*")
	f.Fuzz(func(t *testing.T, path, first, second string) {
		signed, presigned := signRequest(t, path, url.Values{"X-Amz-Expires": {"60"}, "a": {first}, "a-b": {second}})
		for _, request := range []*http.Request{signed, presigned} {
			require.NoError(t, authenticateAfter(request, 0))
			request.URL.Path += "/"
			require.Equal(t, signatureMismatch, classifyError(authenticateAfter(request, 0)))
		}
	})
}

func FuzzAuthorization(f *testing.F) {
	signed, presigned := signRequest(f, "bucket/key", url.Values{"X-Amz-Expires": {"60"}})
	f.Add(signed.Header.Get("Authorization"), signed.Header.Get("X-Amz-Date"), signed.URL.RawQuery)
	f.Add("", "", presigned.URL.RawQuery)
	f.Add(signatureAlgorithm+" Credential=/", "2026", "")
	f.Fuzz(func(t *testing.T, header, timestamp, query string) {
		request := signed.Clone(t.Context())
		request.Header.Set("Authorization", header)
		request.Header.Set("X-Amz-Date", timestamp)
		request.URL.Path, request.URL.RawQuery = "/bucket/never-signed", query
		err := authenticateAfter(request, 0)
		require.Error(t, err)
		require.Less(t, classifyError(err).status, http.StatusInternalServerError)
	})
}

func FuzzChunkedReader(f *testing.F) {
	f.Add([]byte("3\r\nabc\r\n0\r\nname:value\r\n\r\n"), uint8(2))
	f.Add([]byte("7fffffffffffffff\r\n"), uint8(0))
	f.Fuzz(func(t *testing.T, data []byte, chunkSize uint8) {
		if _, err := io.ReadAll(newChunkedReader(bytes.NewReader(data), nil, "name")); err != nil {
			require.Equal(t, http.StatusBadRequest, classifyError(err).status)
		}
		var encoded []byte
		for chunk := range slices.Chunk(data, int(chunkSize)+1) {
			encoded = fmt.Appendf(encoded, "%x\r\n%s\r\n", len(chunk), chunk)
		}
		_, err := io.ReadAll(newChunkedReader(bytes.NewReader(encoded), nil, ""))
		require.Equal(t, incompleteBody, classifyError(err))
		reader := newChunkedReader(iotest.OneByteReader(strings.NewReader(string(encoded)+"0\r\nName: value\r\n\r\n")),
			nil, "name")
		decoded, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Equal(t, []string{string(data), "value"}, []string{string(decoded), reader.trailerValue})
	})
}

type closableHash struct{ hash.Hash }

func (closableHash) Close() {}

// No change to a body that minio-go signed may decode to other content or another trailer.
func FuzzSignedChunks(f *testing.F) {
	const content, trailerName, trailerValue = "content", "x-amz-checksum-crc32", "AAAAAA=="
	request, err := http.NewRequest(http.MethodPut, "http://localhost/bucket/key", strings.NewReader(content))
	require.NoError(f, err)
	request.Trailer = http.Header{trailerName: {trailerValue}}
	request = signer.StreamingSignV4(request, testToken.ID, testToken.Secret, "", "us-east-1", int64(len(content)),
		signingTime, closableHash{sha256.New()})
	authenticated, err := newVerifier(testTokenSource{}).authenticateRequest(request, nil, signingTime)
	require.NoError(f, err)
	original, err := io.ReadAll(request.Body)
	require.NoError(f, err)
	f.Add(original)
	f.Add(bytes.Replace(original, []byte(content), []byte("CONTENT"), 1))
	f.Add(bytes.Replace(original, []byte(trailerValue), []byte("BAAAAA=="), 1))
	firstChunk, _, _ := bytes.Cut(original, []byte("0;"))
	f.Add(firstChunk)
	f.Add(original[len(firstChunk):])
	f.Fuzz(func(t *testing.T, encoded []byte) {
		reader := newChunkedReader(bytes.NewReader(encoded), new(authenticated.chain), trailerName)
		if decoded, err := io.ReadAll(reader); err == nil || bytes.Equal(encoded, original) {
			require.NoError(t, err)
			require.Equal(t, []string{content, trailerValue}, []string{string(decoded), reader.trailerValue})
		}
	})
}

func FuzzCopyRange(f *testing.F) {
	f.Add("bytes=0-9", uint32(10))
	f.Add("bytes=0--1", uint32(0))
	f.Fuzz(func(t *testing.T, text string, size uint32) {
		if selected, err := parseCopyRange(text, int64(size)); err == nil && text != "" {
			require.True(t, selected.Offset >= 0 && selected.Length > 0 &&
				selected.Offset+selected.Length <= int64(size))
		}
	})
}

func FuzzCombineCRC(f *testing.F) {
	f.Add([]byte("first"), []byte("the second part"))
	f.Add([]byte("first"), []byte{})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		for _, algorithm := range checksumAlgorithms {
			computeDigest := func(data []byte) []byte {
				digest := algorithm.newHash()
				digest.Write(data)
				return digest.Sum(nil)
			}
			if algorithm.polynomial != 0 {
				require.Equal(t, computeDigest(slices.Concat(first, second)),
					algorithm.combineCRC(computeDigest(first), computeDigest(second), int64(len(second))))
			}
		}
	})
}

func BenchmarkAuthenticate(b *testing.B) {
	request, _ := signRequest(b, "bucket/builds/1234/artifact.tar", nil)
	verifier := newVerifier(testTokenSource{})
	b.ReportAllocs()
	for b.Loop() {
		if _, err := verifier.authenticateRequest(request, nil, signingTime); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkChecksum(b *testing.B) {
	data := make([]byte, 1<<20)
	for _, algorithm := range append([]*checksumAlgorithm{md5Algorithm}, checksumAlgorithms...) {
		b.Run(algorithm.name, func(b *testing.B) {
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				algorithm.newHash().Write(data)
			}
		})
	}
}
