//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wutong-build/dedupvol/internal/command/bench"
	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	maxArtifactSize = 256 << 20
	// cacheLifetime scales the page cache down with the data.
	cacheLifetime = 5 * time.Second
	// overloadTimeout is how long the requests of a phase may take beyond its end.
	overloadTimeout = 20 * time.Second
)

// measureMix runs the artifacts workload on modeled disks at each rate, until the store falls behind.
func measureMix(ctx context.Context, t *testbed) error {
	if rates == nil {
		rates = numberList{12, 60}
	}
	session := bench.NewSession(t.store, bench.Parameters{Seed: *seed, Count: *poolCount, Size: maxArtifactSize})
	if err := session.PreloadArtifacts(ctx); err != nil {
		return err
	}
	err := errors.Join(t.system.waitUntilCoded(ctx), t.visitDisks((*disk).syncFileSystem), dropCaches())
	if err != nil {
		return err
	}
	t.model.isCharging.Store(true)
	dropping, stopDropping := context.WithCancel(ctx)
	defer stopDropping()
	go func() {
		for core.Sleep(dropping, cacheLifetime) {
			_ = dropCaches() // has succeeded above
		}
	}()
	for _, rate := range rates {
		if isOverloaded, err := t.runMixPhase(ctx, session, rate); err != nil {
			return err
		} else if isOverloaded {
			break
		}
	}
	if *killsNode {
		if err := t.measureRepair(ctx, session, rates[len(rates)-1]); err != nil {
			return err
		}
	}
	stopDropping()
	t.model.isCharging.Store(false)
	return session.VerifyFiles(ctx)
}

func (t *testbed) runMixPhase(ctx context.Context, session *bench.Session, rate float64) (isOverloaded bool, _ error) {
	var report bench.Report
	total, err := t.measurePhase(func() (err error) {
		phase, cancel := context.WithTimeout(ctx, *duration+overloadTimeout)
		defer cancel()
		report, err = session.RunArtifacts(phase, rate, *duration)
		if isOverloaded = errors.Is(err, context.DeadlineExceeded); isOverloaded {
			return nil
		}
		return err
	})
	if err != nil {
		return false, err
	}
	saveCount, failureCount, latencies := 1.0, 0, ""
	for _, row := range report.Rows {
		if row.Class == "save" {
			saveCount = float64(row.Count)
			continue
		}
		if failureCount += row.FailureCount; row.FailureCount > 0 {
			fmt.Printf("first failure of %s: %s\n", row.Class, row.FirstFailure)
		}
		latencies += fmt.Sprintf(" %s %s,", row.Class, row.P99)
	}
	diskCount, seconds := float64(len(t.disks)), total[elapsedSeconds]
	fmt.Printf("%.2f saves/s a disk: disks %.0f%% busy; per save %s, %.1f MB read, %.1f written, %.0f ms CPU;",
		rate/diskCount, 100*total.computeDiskSeconds()/seconds/diskCount, total.formatRequests(saveCount),
		total[readBytes]/1e6/saveCount, total[writtenBytes]/1e6/saveCount, 1e3*total[cpuSeconds]/saveCount)
	fmt.Printf(" p99 ms:%s %d failures in %.0f s", latencies, failureCount, seconds)
	if cluster, isDedupvol := t.system.(*dedupvol); isDedupvol {
		status, err := cluster.fetchStatus(ctx)
		if err != nil {
			return false, err
		}
		fmt.Printf("; %d await encoding, %.0f MB on SSDs", status.EncodingQueuedCount, float64(status.ssdBytes)/1e6)
	}
	if isOverloaded {
		fmt.Print("; overloaded")
	}
	fmt.Println()
	return isOverloaded, nil
}

// measureRepair times the repair of a node from when it counts as dead, while the workload continues.
func (t *testbed) measureRepair(ctx context.Context, session *bench.Session, rate float64) error {
	cluster, isDedupvol := t.system.(*dedupvol)
	if !isDedupvol {
		return errors.New("-repair needs dedupvol")
	}
	load, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	loadResult := make(chan error, 1)
	go func() {
		_, err := session.RunArtifacts(load, rate, 2**settleTimeout)
		loadResult <- err
	}()
	lostBytes, err := cluster.killLastNode(ctx)
	var samples []counters
	if err == nil {
		samples, err = cluster.sampleRepair(ctx)
	}
	stopLoad()
	if loadErr := <-loadResult; !errors.Is(loadErr, context.Canceled) {
		err = errors.Join(err, loadErr)
	}
	if err != nil {
		return err
	}
	first, last := samples[0], samples[len(samples)-1]
	fmt.Printf("repair of %.0f MB: %s\n", float64(lostBytes)/1e6, formatRepair(last.subtractScaled(first, 1)))
	// The middle half omits the start, the last large files and the delay of the status, as a long repair would.
	first, last = samples[len(samples)/4], samples[len(samples)*3/4]
	fmt.Printf("its middle half: %s\n", formatRepair(last.subtractScaled(first, 1)))
	return nil
}

// sampleRepair returns the counters at each poll of the status, until no content is degraded.
func (d *dedupvol) sampleRepair(ctx context.Context) (samples []counters, _ error) {
	var sampleErr error
	err := d.waitForStatus(ctx, "repair", func(s *status) bool {
		sample, err := d.readCounters()
		samples, sampleErr = append(samples, sample), errors.Join(sampleErr, err)
		return !s.hasProblem("content_degraded")
	})
	return samples, errors.Join(err, sampleErr)
}

func formatRepair(total counters) string {
	seconds, hostCount := total[elapsedSeconds], float64(*nodeCount-1)
	return fmt.Sprintf("%.1f s; with the workload each host read %.0f MB/s; disks %.0f%% busy; %.1f cores",
		seconds, total[readBytes]/1e6/seconds/hostCount,
		100*total.computeDiskSeconds()/seconds/hostCount/float64(*disksPerNode), total[cpuSeconds]/seconds)
}
