package bench

import (
	"context"
	"errors"
	"io"
	"log"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/testsupport/nativetest"
)

// faultyStore replaces the body of each save with the result of alter. It drops a nil body.
type faultyStore struct {
	Store
	alter func(*io.SectionReader) *io.SectionReader
}

func (s faultyStore) putFile(ctx context.Context, path string, body *io.SectionReader) error {
	if body = s.alter(body); body == nil {
		return nil
	}
	return s.Store.putFile(ctx, path, body)
}

func TestWorkloads(t *testing.T) {
	cluster, urls := nativetest.Start(t)
	config := client.Config{Endpoints: urls, Token: cluster.RootToken.FormatBearer()}
	remote, err := client.New(config)
	require.NoError(t, err)
	defer remote.Close()
	store := NewNativeStore(remote, config, "bench")
	for _, workload := range Workloads {
		parameters := Parameters{Clients: 4, Count: 20, Size: 1000, Rate: 20, Duration: 200 * time.Millisecond}
		if workload.Name == verifyWorkloadName {
			continue // It has its own test.
		}
		if workload.Name == "storm" {
			parameters.Size = 2 << 20
		}
		if strings.HasSuffix(workload.Name, "headline") {
			parameters.Count = 2
		}
		var connectionCount atomic.Int64
		trace := &httptrace.ClientTrace{ConnectStart: func(string, string) { connectionCount.Add(1) }}
		report, err := Run(httptrace.WithClientTrace(t.Context(), trace), store, workload.Name, parameters)
		require.NoError(t, err)
		if workload.Name == "cron" {
			require.EqualValues(t, parameters.Clients, connectionCount.Load())
		}
		require.NotEmpty(t, report.Rows)
		require.Equal(t, workload.Name == "storm", report.UploadCount > 0)
		for _, row := range report.Rows {
			require.Zero(t, row.FailureCount, row.FirstFailure)
		}
	}
	remaining, err := store.listPage(t.Context(), "", "")
	require.NoError(t, err)
	require.Empty(t, remaining)

	for fault, alter := range map[string]func(*io.SectionReader) *io.SectionReader{
		"small-new: lost": func(*io.SectionReader) *io.SectionReader { return nil },
		"list: lost":      func(*io.SectionReader) *io.SectionReader { return nil },
		"small-new: truncated": func(body *io.SectionReader) *io.SectionReader {
			return io.NewSectionReader(body, 0, 99)
		},
		"read: other bytes": func(*io.SectionReader) *io.SectionReader {
			return newGenerator(nil, "").openContent(file{size: 100})
		},
	} {
		workload, _, _ := strings.Cut(fault, ":")
		_, err := Run(t.Context(), faultyStore{store, alter}, workload, Parameters{Count: 2, Size: 100})
		require.ErrorIs(t, err, ErrWrongAnswer, fault)
	}
}

func TestRateSearchFindsLimitDespiteOneStall(t *testing.T) {
	for _, limit := range []float64{300, 1500, 5000} {
		search := rateSearch{maxP99: headlineP99}
		for number, rate := 0, 1000.0; number < 12; number, rate = number+1, chooseNextRate(&search) {
			row := Row{Count: 1}
			if number == 0 || rate > limit {
				row.P99 = headlineP99
			}
			search.recordTrial(Trial{Rate: rate}, row)
		}
		require.LessOrEqual(t, search.best.MaxRate, limit)
		require.Greater(t, search.best.MaxRate, limit/searchResolution)
	}
}

func TestContentIsIndependentOfReadSize(t *testing.T) {
	g, f := newGenerator(nil, ""), file{contentID: 1, size: 100}
	require.NoError(t, g.verifyContent(f, iotest.OneByteReader(g.openContent(f))))
}

func TestOpenLoopCountsQueueingAndFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var requestLog strings.Builder
		r := run{Parameters: Parameters{RequestLog: log.New(&requestLog, "", 0)}}
		operations := generateOperations(10, func(index int) operation {
			return operation{
				class: "read", offset: time.Duration(index) * time.Second,
				action: func(context.Context, *run, file) error {
					if time.Sleep(2 * time.Second); index == 9 {
						return errors.New("refused")
					}
					return nil
				},
			}
		})
		require.NoError(t, r.runPhase(t.Context(), 1, operations, true))
		require.EqualValues(t, 10, r.requestCount.Load())
		require.Equal(t, Latency(6*time.Second), r.report.Rows[0].P50,
			"the fifth request is scheduled at 4 s and ends at 10 s")
		require.Equal(t, infiniteLatency, r.report.Rows[0].P99)
		lines := strings.Split(requestLog.String(), "\n")
		require.Equal(t, []string{"946684808.000 read 10000.00 ok", "946684809.000 read 11000.00 failed", ""},
			lines[8:])
	})
}
