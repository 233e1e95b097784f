package faults_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/test/testcluster"
)

// benchProcess is a running `dedupvol bench`. It fails if a request does, or gets a wrong answer.
type benchProcess struct {
	b       *testing.B
	logPath string
	result  <-chan error
}

type loggedRequest struct {
	start        time.Time
	class        string
	milliseconds float64
}

type requestLog []loggedRequest

func startBench(b *testing.B, cluster *testcluster.Cluster, arguments ...string) *benchProcess {
	logPath := filepath.Join(b.TempDir(), "requests")
	arguments = append([]string{"bench", "--request-log", logPath}, arguments...)
	return &benchProcess{b: b, logPath: logPath, result: runInBackground(func() error {
		_, err := cluster.RunCommand(arguments...)
		return err
	})}
}

func (p *benchProcess) readLog() (requests requestLog) {
	text, _ := os.ReadFile(p.logPath) // absent until the process has started
	for line := range strings.Lines(string(text)) {
		var request loggedRequest
		var unixSeconds float64
		if _, err := fmt.Sscan(line, &unixSeconds, &request.class, &request.milliseconds); err == nil {
			request.start = time.UnixMilli(int64(1e3 * unixSeconds))
			requests = append(requests, request)
		}
	}
	return requests
}

// waitForRequest returns the start time of the first finished request whose class has classPrefix.
func (p *benchProcess) waitForRequest(classPrefix string) time.Time {
	var requests requestLog
	testcluster.WaitUntil(p.b, func() error {
		requests = p.readLog().selectClass(classPrefix)
		return testcluster.Checkf(len(requests) > 0, "no request of class %s* has finished", classPrefix)
	})
	return requests[0].start
}

func (p *benchProcess) waitForExit() requestLog {
	require.NoError(p.b, <-p.result)
	return p.readLog()
}

func (l requestLog) selectClass(prefix string) requestLog {
	return slices.DeleteFunc(slices.Clone(l), func(r loggedRequest) bool { return !strings.HasPrefix(r.class, prefix) })
}

// selectPeriod returns the requests that were in progress at some time between start and end.
func (l requestLog) selectPeriod(start, end time.Time) requestLog {
	return slices.DeleteFunc(slices.Clone(l), func(r loggedRequest) bool {
		return r.start.After(end) || 1e3*start.Sub(r.start).Seconds() > r.milliseconds
	})
}

// computePercentile returns a latency in milliseconds.
func (l requestLog) computePercentile(percent int) float64 {
	var latencies []float64
	for _, request := range l {
		latencies = append(latencies, request.milliseconds)
	}
	slices.Sort(latencies)
	return latencies[(len(latencies)*percent+99)/100-1]
}
