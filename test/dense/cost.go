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
	// startupTime lets the shards reach their voters, and idleTime covers one test write of each idle disk.
	startupTime = 15 * time.Second
	idleTime    = 15 * time.Second
)

// measureCosts prints, for each size, what one file costs to save until it is coded, to read and to duplicate.
func measureCosts(ctx context.Context, t *testbed) error {
	if rates == nil {
		rates = numberList{14, 7}
	}
	if len(rates) < len(fileMegabytes) {
		return fmt.Errorf("-rates has %d values for %d sizes", len(rates), len(fileMegabytes))
	}
	if err := t.visitDisks((*disk).syncFileSystem); err != nil {
		return err
	}
	core.Sleep(ctx, startupTime)
	idle, err := t.measurePhase(func() error {
		core.Sleep(ctx, idleTime)
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	seconds := idle[elapsedSeconds]
	fmt.Printf("idle, each second: %.1f seeks, %.1f flushes, %.0f ms of CPU; the figures in brackets omit that\n",
		idle.countSeeks()/seconds, idle[flushes]/seconds, 1e3*idle[cpuSeconds]/seconds)
	session := bench.NewSession(t.store, bench.Parameters{Seed: *seed})
	for index, megabytes := range fileMegabytes {
		phases := costPhases{testbed: t, idle: idle, size: int64(megabytes * 1e6), rate: rates[index]}
		if err := phases.runPhases(ctx, session); err != nil {
			return err
		}
	}
	return session.VerifyFiles(ctx)
}

// costPhases measures the files of one size.
type costPhases struct {
	*testbed
	idle counters
	size int64
	rate float64
}

func (p costPhases) countFiles() int { return max(int(p.rate*duration.Seconds()), 1) }

func (p costPhases) runPhases(ctx context.Context, session *bench.Session) error {
	err := p.runPhase("save", func() (bench.Report, error) {
		report, err := session.SaveFiles(ctx, p.countFiles(), p.size, p.rate)
		return report, errors.Join(err, p.system.waitUntilCoded(ctx), p.visitDisks((*disk).syncFileSystem))
	})
	if err != nil {
		return err
	}
	if err := p.runPhase("read", func() (bench.Report, error) { return session.ReadFiles(ctx, p.rate) }); err != nil {
		return err
	}
	if _, deduplicates := p.system.(*dedupvol); !deduplicates {
		return nil // a duplicate is another save
	}
	return p.runPhase("duplicate", func() (bench.Report, error) { return session.SaveDuplicates(ctx, p.rate) })
}

// runPhase starts with a cold cache.
func (p costPhases) runPhase(name string, run func() (bench.Report, error)) error {
	if err := dropCaches(); err != nil {
		return err
	}
	var report bench.Report
	total, err := p.measurePhase(func() (err error) {
		report, err = run()
		return err
	})
	if err := errors.Join(err, checkReport(report)); err != nil {
		return fmt.Errorf("%s of %d bytes: %w", name, p.size, err)
	}
	net := total.subtractScaled(p.idle, total[elapsedSeconds]/p.idle[elapsedSeconds])
	files := float64(p.countFiles())
	bytes := files * float64(p.size)
	fmt.Printf("%g MB %s: %s, %.0f ms CPU [%.1f, %.1f, %.0f]; ", float64(p.size)/1e6, name, total.formatRequests(files),
		1e3*total[cpuSeconds]/files, net.countSeeks()/files, net[flushes]/files, 1e3*net[cpuSeconds]/files)
	fmt.Printf("per byte: network %.2f, disk read %.2f, write %.2f, SSD write %.2f; %.0f s\n",
		total[networkBytes]/bytes, total[readBytes]/bytes, total[writtenBytes]/bytes, total[ssdBytes]/bytes,
		total[elapsedSeconds])
	return nil
}

// checkReport returns an error if a request has failed.
func checkReport(report bench.Report) error {
	for _, row := range report.Rows {
		if row.FailureCount > 0 {
			return fmt.Errorf("%d requests failed: %s", row.FailureCount, row.FirstFailure)
		}
	}
	return nil
}
