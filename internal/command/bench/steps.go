package bench

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"
)

const (
	// slowRequest is the duration above which the peer that a small request waited for is counted.
	slowRequest = 50 * time.Millisecond
	// stepBucketWidth is the number of a Histogram's buckets that share their sums.
	stepBucketWidth = 8
	// accessLogDelay exceeds the interval in which a node flushes its access log.
	accessLogDelay  = 300 * time.Millisecond
	maxPrintedCount = 7
	// The keys of a sum that are not steps.
	countKey, totalKey = "count", "all"
	// The keys of Steps.Responses.
	savedOutcome, servedOutcome, refusedOutcome, failedOutcome = "successful saves", "other successes", "refusals", "other errors"
)

// Steps summarizes the native requests in the nodes' access logs.
type Steps struct {
	// Sums has, for each kind of request and range of durations, the number of requests and each step's microseconds.
	Sums map[string]map[int]map[string]float64 `json:"sums"`
	// SlowestPeers counts the slow, small requests by the host and the step for which they waited longest.
	SlowestPeers map[string]float64 `json:"slowest_peers"`
	// Responses has the durations of each outcome, by the windowLength of the phase in which the response ended.
	Responses map[string]Timeline `json:"responses"`
}

type accessEntry struct {
	Time         time.Time
	FrontEnd     string `json:"front_end"`
	Operation    string
	Status       int
	SavedBytes   int64 `json:"saved_bytes"`
	SentBytes    int64 `json:"sent_bytes"`
	Microseconds int64 `json:"duration_us"`
	Steps, Peers []accessTiming
}

type accessTiming struct {
	Step, Host   string
	Microseconds int64 `json:"duration_us"`
}

// openAccessLogs returns the files at their ends.
func openAccessLogs(paths []string) (files []*os.File, _ error) {
	for _, path := range paths {
		file, err := os.Open(path)
		if err == nil {
			files = append(files, file)
			_, err = file.Seek(0, io.SeekEnd)
		}
		if err != nil {
			return files, fmt.Errorf("access log: %w", err)
		}
	}
	return files, nil
}

// readAccessLog skips a line that is not an entry, as the first and the last may be partial.
func (s *Steps) readAccessLog(log io.Reader, phaseStart time.Time) error {
	lines := bufio.NewScanner(log)
	for lines.Buffer(nil, 1<<20); lines.Scan(); {
		var entry accessEntry
		if json.Unmarshal(lines.Bytes(), &entry) != nil || entry.FrontEnd != "native" {
			continue
		}
		outcome, duration := failedOutcome, time.Duration(entry.Microseconds)*time.Microsecond
		if entry.Status < http.StatusMultipleChoices {
			outcome = servedOutcome
			s.addEntry(&entry)
			if entry.SavedBytes > 0 {
				outcome = savedOutcome
			}
		} else if entry.Status == http.StatusTooManyRequests {
			outcome = refusedOutcome
		}
		window := int(entry.Time.Add(duration).Sub(phaseStart) / windowLength)
		s.Responses = addTimelines(s.Responses, map[string]Timeline{outcome: {window: {findBucket(Latency(duration)): 1}}})
	}
	return lines.Err()
}

func (s *Steps) addEntry(entry *accessEntry) {
	kind, duration := entry.Operation, time.Duration(entry.Microseconds)*time.Microsecond
	sums := map[string]float64{countKey: 1, totalKey: float64(entry.Microseconds)}
	for _, step := range entry.Steps {
		sums[step.Step] += float64(step.Microseconds)
	}
	_, isSealed := sums["seal"]
	if _, isCommitted := sums["commit"]; isSealed || isCommitted { // an offer seals without that step
		kind += "-new"
	}
	suffix := getSizeSuffix(max(entry.SavedBytes, entry.SentBytes))
	s.addSums(kind+suffix, findBucket(Latency(duration))/stepBucketWidth, sums)
	if duration > slowRequest && suffix == "" && len(entry.Peers) > 0 {
		peer := slices.MaxFunc(entry.Peers, func(a, b accessTiming) int {
			return cmp.Compare(a.Microseconds, b.Microseconds)
		})
		s.SlowestPeers = addCounts(s.SlowestPeers, map[string]float64{peer.Host + " " + peer.Step: 1})
	}
}

func (s *Steps) addSums(kind string, bucket int, sums map[string]float64) {
	if s.Sums == nil {
		s.Sums = map[string]map[int]map[string]float64{}
	}
	if s.Sums[kind] == nil {
		s.Sums[kind] = map[int]map[string]float64{}
	}
	s.Sums[kind][bucket] = addCounts(s.Sums[kind][bucket], sums)
}

func (s *Steps) addSteps(added Steps) {
	for kind, buckets := range added.Sums {
		for bucket, sums := range buckets {
			s.addSums(kind, bucket, sums)
		}
	}
	s.SlowestPeers = addCounts(s.SlowestPeers, added.SlowestPeers)
	s.Responses = addTimelines(s.Responses, added.Responses)
}

// computeMeans returns the mean milliseconds of each step, for the requests between two quantiles of the duration.
func (s *Steps) computeMeans(kind string, lowQuantile, highQuantile float64) map[string]float64 {
	var totalCount, seenCount float64
	for _, sums := range s.Sums[kind] {
		totalCount += sums[countKey]
	}
	means := map[string]float64{}
	for _, bucket := range slices.Sorted(maps.Keys(s.Sums[kind])) {
		sums := s.Sums[kind][bucket]
		selectedCount := min(seenCount+sums[countKey], highQuantile*totalCount) - max(seenCount, lowQuantile*totalCount)
		weight := max(selectedCount, 0) / ((highQuantile - lowQuantile) * totalCount)
		for step, microseconds := range sums {
			means[step] += weight * microseconds / sums[countKey] / 1e3
		}
		seenCount += sums[countKey]
	}
	delete(means, countKey)
	return means
}

func (s *Steps) writeText(w io.Writer) {
	for _, kind := range slices.Sorted(maps.Keys(s.Sums)) {
		fmt.Fprintf(w, "  %s, mean ms: typical %s; slowest 1%% %s\n", kind,
			formatLargest(s.computeMeans(kind, 0.45, 0.55), maxPrintedCount, "%s %.1f"),
			formatLargest(s.computeMeans(kind, 0.99, 1), maxPrintedCount, "%s %.0f"))
	}
	for _, outcome := range slices.Sorted(maps.Keys(s.Responses)) {
		s.Responses[outcome].writeText(w, outcome)
	}
	var slowCount float64
	hosts := map[string]float64{}
	for peer, count := range s.SlowestPeers {
		slowCount += count
		hosts[peer[:strings.LastIndex(peer, " ")]] += count
	}
	if slowCount > 0 {
		fmt.Fprintf(w, "  %.0f small requests over %s waited longest for: %s; by step: %s\n", slowCount, slowRequest,
			formatLargest(hosts, 3, "%s %.0f"), formatLargest(s.SlowestPeers, maxPrintedCount, "%s %.0f"))
	}
}

// formatLargest applies format to the keys and values of the maxCount largest positive values.
func formatLargest(values map[string]float64, maxCount int, format string) string {
	keys := slices.SortedFunc(maps.Keys(values), func(a, b string) int {
		return cmp.Or(cmp.Compare(values[b], values[a]), cmp.Compare(a, b))
	})
	var parts []string
	for _, key := range keys[:min(len(keys), maxCount)] {
		if values[key] > 0 {
			parts = append(parts, fmt.Sprintf(format, key, values[key]))
		}
	}
	return strings.Join(parts, ", ")
}
