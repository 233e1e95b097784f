package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/wire"
)

// answerProbes answers a probe after delay, and passes other requests to handler.
func answerProbes(delay time.Duration, handler http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/-/ready" {
			time.Sleep(delay)
		} else {
			handler(w, r)
		}
	}
}

func discardRequest(w http.ResponseWriter, r *http.Request) {
	_, _ = io.Copy(io.Discard, r.Body)
	respondNever(w, r)
}

// copySlowly copies 32 KiB every 3 s.
func copySlowly(destination io.Writer, source io.Reader) (byteCount int64) {
	for {
		time.Sleep(3 * time.Second)
		count, err := io.CopyN(destination, source, 32<<10)
		if byteCount += count; err != nil {
			return byteCount
		}
	}
}

// answerWrites answers a packed batch: with 503 for a path that starts with "unavailable", and otherwise with 201.
func answerWrites(w http.ResponseWriter, body []byte) {
	for len(body) > 0 {
		var write wire.PackedWrite
		var err error
		if body, err = write.UnmarshalMsg(body); err != nil {
			return
		}
		result := wire.PackedResult{Status: http.StatusCreated}
		if strings.HasPrefix(write.Path, "unavailable") {
			result = wire.PackedResult{Status: http.StatusServiceUnavailable, Code: "unavailable"}
		} else if write.Kind == wire.AdvisoryLink {
			result = wire.PackedResult{Status: http.StatusNotFound, Code: "content_missing"}
		}
		encoded, _ := result.MarshalMsg(nil)
		_, _ = w.Write(encoded)
	}
}

func serveWrites(w http.ResponseWriter, r *http.Request) {
	if body, _ := io.ReadAll(r.Body); len(body) > wire.MaxBatchBytes {
		w.WriteHeader(http.StatusRequestEntityTooLarge)
	} else {
		answerWrites(w, body)
	}
}

func runSimulated(t *testing.T, name string, test func(*testing.T)) {
	t.Run(name, func(t *testing.T) { synctest.Test(t, test) })
}

func TestLostRequestIsRepeatedOrTimesOut(t *testing.T) {
	for name, send := range map[string]func(context.Context, *Client) error{
		"JSON": func(ctx context.Context, c *Client) error { return c.CallJSON(ctx, "GET", "/v1/usage", nil, nil) },
		"batch": func(ctx context.Context, c *Client) error {
			var batch Batch
			batch.Delete("a")
			_, err := c.ApplyBatch(ctx, &batch)
			return err
		},
	} {
		for lostCount, expected := range map[int64]error{1: nil, 1000: ErrNoProgress} {
			runSimulated(t, fmt.Sprint(name, lostCount), func(t *testing.T) {
				var requestCount atomic.Int64
				c := newSimulatedClient(t, answerProbes(0, func(w http.ResponseWriter, r *http.Request) {
					if requestCount.Add(1) <= lostCount {
						discardRequest(w, r)
					}
					serveWrites(w, r)
				}))
				c.retryTimeout = 5 * time.Second
				ctx, cancel := context.WithTimeout(t.Context(), 2*c.retryTimeout)
				defer cancel()
				require.ErrorIs(t, send(ctx, c), expected)
			})
		}
	}
}

func TestScanOutlastsRetryTimeoutAndRunsOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var requestCount atomic.Int64
		scanning := respondAfter(0, 5*time.Minute, &requestCount)
		require.NoError(t, newSimulatedClient(t, scanning, scanning).CallJSON(t.Context(), "GET", "/v1/fsck?a=b", nil, nil))
		require.EqualValues(t, 1, requestCount.Load())
	})
}

func TestLostPreviewRequestIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
		defer cancel()
		var requestCount atomic.Int64
		c := newSimulatedClient(t, answerProbes(0, func(w http.ResponseWriter, r *http.Request) {
			if requestCount.Add(1) == 1 {
				discardRequest(w, r)
			}
		}))
		require.NoError(t, c.CallJSON(ctx, "GET", "/v1/retention/preview", nil, nil))
	})
}

func TestLinkEndsAfterThreeLostRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		var requestCount atomic.Int64
		c := newSimulatedClient(t, answerProbes(0, func(w http.ResponseWriter, r *http.Request) {
			if requestCount.Add(1) <= maxPendingAttempts {
				discardRequest(w, r)
			}
			respondWith(201, "{}")(w, r)
		}))
		_, err := c.Link(ctx, "a", "hash", nil)
		require.NoError(t, err)
	})
}

func TestUnansweredWriteHasAnUnknownOutcome(t *testing.T) {
	runSimulated(t, "no response", func(t *testing.T) {
		err := newSimulatedClient(t, respondNever).CallJSON(t.Context(), "POST", "/v1/tokens", nil, nil)
		require.ErrorIs(t, err, ErrNoProgress)
		require.ErrorIs(t, err, ErrOutcomeUnknown)
	})
	runSimulated(t, "no body", func(t *testing.T) {
		_, err := newSimulatedClient(t, respondWith(201, "")).Copy(t.Context(), "a", "b", nil)
		require.ErrorIs(t, err, ErrOutcomeUnknown)
		_, err = newSimulatedClient(t, respondWith(201, ""), respondWith(201, "{}")).Copy(t.Context(), "a", "b", nil)
		require.NoError(t, err)
	})
}

func TestClaimWaitSurvivesAStoppedEndpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		end := time.Now().Add(5 * time.Minute)
		waiting := answerProbes(0, func(w http.ResponseWriter, r *http.Request) {
			time.Sleep(time.Until(end))
			respondWith(201, "{}")(w, r)
		})
		_, err := newSimulatedClient(t, waiting, waiting, nil).Link(t.Context(), "a", "hash", nil)
		require.NoError(t, err)
	})
}

func TestSlowUploadIsSentOnce(t *testing.T) {
	data := generateBytes(2 << 20)
	for _, kind := range []string{"file", "batch"} {
		runSimulated(t, kind, func(t *testing.T) {
			var receivedBytes atomic.Int64
			congested := answerProbes(2*probeTimeout, func(w http.ResponseWriter, r *http.Request) {
				if r.Header[wire.DeployHeader] != nil {
					respondWith(404, `{"code":"content_missing"}`)(w, r)
					return
				}
				var body bytes.Buffer
				if receivedBytes.Add(copySlowly(&body, r.Body)); kind == "batch" {
					answerWrites(w, body.Bytes())
				} else {
					respondWith(201, "{}")(w, r)
				}
			})
			c := newSimulatedClient(t, congested, congested, congested)
			var err error
			if kind == "batch" {
				var batch Batch
				batch.PutBytes("a", data, nil)
				_, err = c.ApplyBatch(t.Context(), &batch)
			} else {
				_, err = c.Put(t.Context(), "a", bytes.NewReader(data), nil)
			}
			require.NoError(t, err)
			time.Sleep(time.Minute)
			require.Less(t, receivedBytes.Load(), int64(len(data))*5/4)
		})
	}
}

func TestBatchThatArrivesTooSlowlyIsDivided(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newSimulatedClient(t, func(w http.ResponseWriter, r *http.Request) {
			if r.ContentLength > 300_000 {
				respondWith(400, `{"code":"incomplete_body"}`)(w, r)
			} else {
				serveWrites(w, r)
			}
		})
		var batch Batch
		for index := range 10 {
			batch.PutBytes(fmt.Sprint(index), make([]byte, 100_000), nil)
		}
		_, err := c.ApplyBatch(t.Context(), &batch)
		require.NoError(t, err)
	})
}

func TestFailedWritesDoNotFailTheRestOfABatch(t *testing.T) {
	for name, addFailing := range map[string]func(*Batch){
		"oversized": func(batch *Batch) { batch.PutBytes("large", make([]byte, 5<<20), nil) },
		"unavailable": func(batch *Batch) {
			for index := range MaxBatchLength + 1 {
				batch.PutBytes(fmt.Sprint("unavailable/", index), make([]byte, 200), nil)
			}
		},
	} {
		runSimulated(t, name, func(t *testing.T) {
			var batch Batch
			addFailing(&batch)
			batch.PutBytes("small", []byte("content"), nil)
			results, _ := newSimulatedClient(t, serveWrites).ApplyBatch(t.Context(), &batch)
			for index, result := range results {
				require.Equal(t, index == len(results)-1, result.Err == nil, "write %d: %v", index, result.Err)
			}
		})
	}
}

func TestSlowDownloadFinishes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		data := generateBytes(900_000)
		encoded := encodeResults(t, wire.PackedResult{Status: 200, Size: 900_000, SHA256: formatSHA256(data), Data: data})
		congested := answerProbes(2*probeTimeout, func(w http.ResponseWriter, _ *http.Request) {
			copySlowly(w, bytes.NewReader(encoded))
		})
		require.NoError(t, readAll(t, newSimulatedClient(t, congested, congested), ReadRequest{Path: "a"})[0].Err)
	})
}

func TestStalledBatchReadMatchesErrNoProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		err := readAll(t, newSimulatedClient(t, respondWith(200, "")), ReadRequest{Path: "a"})[0].Err
		require.ErrorIs(t, err, ErrNoProgress)
		require.NotErrorIs(t, err, io.EOF)
	})
}

// servePrefix declares all of data, and sends its first length bytes.
func servePrefix(data []byte, length int) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(wire.ChecksumHeader, formatSHA256(data))
		w.Header().Set("Content-Length", fmt.Sprint(len(data)))
		_, _ = w.Write(data[:length])
	}
}

func TestReadResumesOnAnotherEndpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		data := []byte("content")
		requireContent(t, newSimulatedClient(t, servePrefix(data, 0), servePrefix(data, len(data))), "a", nil, data)
	})
}

func TestTruncatedReadDoesNotMatchEOF(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := readFile(t, newSimulatedClient(t, func(w http.ResponseWriter, r *http.Request) {
			if r.Header["Range"] != nil {
				panic(http.ErrAbortHandler)
			}
			servePrefix([]byte("content"), 3)(w, r)
		}), "a", nil)
		require.Error(t, err)
		require.False(t, errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF), "%v", err)
	})
}

func TestEndpointWithInvalidCertificateIsSkipped(t *testing.T) {
	for invalidCount := 1; invalidCount <= 2; invalidCount++ {
		synctest.Test(t, func(t *testing.T) {
			c := newSimulatedClient(t, respondWith(204, ""), respondWith(204, ""))
			dial, expired := c.transport.DialContext, &tls.CertificateVerificationError{Err: errors.New("expired")}
			c.transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
				if invalidCount == 2 || strings.HasSuffix(address, ":0") {
					return nil, expired
				}
				return dial(ctx, network, address)
			}
			start := time.Now()
			if err := c.Delete(t.Context(), "a", nil); invalidCount == 2 {
				require.ErrorIs(t, err, expired)
			} else {
				require.NoError(t, err)
			}
			require.Zero(t, time.Since(start))
		})
	}
}
