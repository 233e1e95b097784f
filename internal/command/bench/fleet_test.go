package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFleetGeneratorsShareOnlyTheirPool(t *testing.T) {
	hashes := [2]map[string]bool{{}, {}}
	for index := range hashes {
		r := newRun(nil, "", Parameters{Seed: 1, ContentKey: "key", ProjectCount: 10, Size: 1000})
		for range 200 {
			f, isPooled := fleetSmallMix.drawFile(r, r.drawBuild(), 3)
			hashes[index][r.generator.hashContent(f)] = isPooled
		}
	}
	require.Greater(t, len(hashes[0]), 30)
	for hash, isPooled := range hashes[0] {
		_, isShared := hashes[1][hash]
		require.Equal(t, isPooled, isShared)
	}
}

func TestFleetReadsAndDeletesOnlyAcknowledgedFiles(t *testing.T) {
	r := newRun(nil, "", Parameters{Count: 10, ProjectCount: 10, Size: 100, Rate: 100, Duration: 10 * time.Second})
	load := &fleetLoad{run: r, fleetMix: fleetSmallMix}
	classes, lastOffset := map[uint64][]string{}, time.Duration(0)
	for o := range load.scheduleOperations() {
		require.GreaterOrEqual(t, o.offset, lastOffset)
		lastOffset = o.offset
		classes[o.file.pathID] = append(classes[o.file.pathID], o.class+o.total)
		for _, c := range load.live { // A third of the saves are acknowledged, fail, and hang.
			c.isStored.Store(c.pathID%3 == 0)
			c.isBusy.Store(c.pathID%3 == 2)
		}
	}
	expected, deletedCount := []string{"save", "read", "read", "read", "read", "delete"}, 0
	for pathID, actual := range classes {
		require.Equal(t, expected[:len(actual)], actual)
		require.True(t, pathID%3 == 0 || len(actual) == 1)
		deletedCount += len(actual) / len(expected)
	}
	require.Greater(t, deletedCount, 150)
}

func TestMergedPercentilesCountFailuresAsInfinite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now().Unix()
		runGenerator := func(count int, latency time.Duration, failure error) *Report {
			r := newRun(nil, "", Parameters{StartTime: start})
			require.NoError(t, r.runOpenLoop(t.Context(), generateOperations(count, func(int) operation {
				return operation{class: "read", action: func(context.Context, *run, file) error {
					time.Sleep(latency)
					return failure
				}}
			})))
			r.report.Parameters = r.Parameters
			encoded, err := json.Marshal(r.report)
			decoded := &Report{}
			require.NoError(t, errors.Join(err, json.Unmarshal(encoded, decoded)))
			return decoded
		}
		reports := []*Report{
			runGenerator(60, time.Second, nil), runGenerator(39, 3*time.Second, nil),
			runGenerator(1, time.Millisecond, errors.New("refused")),
		}
		merged, err := Merge(reports)
		require.NoError(t, err)
		row := merged.findRow("read")
		require.Equal(t, []any{100, 1, infiniteLatency}, []any{row.Count, row.FailureCount, row.Max})
		require.Contains(t, row.FirstFailure, "refused")
		require.InEpsilon(t, float64(time.Second), float64(row.P50), bucketRatio-1)
		require.InEpsilon(t, float64(3*time.Second), float64(row.P99), bucketRatio-1)

		merged, err = Merge(append(reports, reports[2]))
		require.NoError(t, err)
		require.Equal(t, infiniteLatency, merged.findRow("read").P99)

		reports[1].Parameters.StartTime++
		_, err = Merge(reports)
		require.ErrorContains(t, err, "report 2 is of workload")
	})
}

func TestStepsSeparateTypicalFromSlowestRequests(t *testing.T) {
	formatLine := func(status, sealMicroseconds int) string {
		return fmt.Sprintf(`{"front_end":"native","operation":"put","status":%d,"duration_us":%d,
			"steps":[{"step":"seal","duration_us":%d},{"step":"link","duration_us":1000}],
			"peers":[{"step":"link","host":"a","duration_us":1000},{"step":"seal","host":"b","duration_us":%[3]d}]}`,
			status, sealMicroseconds+1000, sealMicroseconds)
	}
	lines := []string{`partial"}`, formatLine(201, 99_000), formatLine(503, 500_000)}
	for range 99 {
		lines = append(lines, formatLine(201, 2000))
	}
	var steps Steps
	log := strings.ReplaceAll(strings.Join(lines, "\n"), "\n\t", "")
	require.NoError(t, steps.readAccessLog(strings.NewReader(log), time.Time{}))
	var text strings.Builder
	steps.writeText(&text)
	require.Equal(t, "  put-new, mean ms: typical all 3.0, seal 2.0, link 1.0; slowest 1% all 100, seal 99, link 1\n"+
		"  1 small requests over 50ms waited longest for: b 1; by step: b seal 1\n", text.String())
}

func TestStepsCountResponsesByOutcomeAndEndTime(t *testing.T) {
	const log = `{"time":"2027-01-01T00:00:04.9Z","front_end":"native","status":429,"duration_us":200000}
{"time":"2027-01-01T00:00:01Z","front_end":"native","status":201,"saved_bytes":1,"duration_us":1000}
{"time":"2027-01-01T00:00:01Z","front_end":"native","status":200,"duration_us":1000}
{"time":"2027-01-01T00:00:01Z","front_end":"native","status":503,"duration_us":1000}`
	var steps Steps
	require.NoError(t, steps.readAccessLog(strings.NewReader(log), time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)))
	early := Timeline{0: {findBucket(Latency(time.Millisecond)): 1}}
	require.Equal(t, map[string]Timeline{
		savedOutcome: early, servedOutcome: early, failedOutcome: early,
		refusedOutcome: {1: {findBucket(Latency(200 * time.Millisecond)): 1}},
	}, steps.Responses)
}

func TestOnlyWorkMetricsAreScraped(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, "# TYPE dedupvol_work_entries_total counter\n",
			"dedupvol_work_entries_total{kind=\"index\",name=\"commit\"} 3\ngo_threads 9\n")
	}))
	defer server.Close()
	work, err := scrapeWorkMetrics(t.Context(), server.Client(), server.URL)
	require.NoError(t, err)
	require.Equal(t, map[string]float64{"entries index/commit": 3}, work)
}
