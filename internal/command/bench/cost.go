package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	// A server's background work is over when it uses less than idleCPUSeconds in a second.
	idleCPUSeconds       = 0.05
	maxBackgroundSeconds = 10
	maxPrintedCauses     = 14
)

// Cost is what the timed phases of a run consumed, with the background work that followed them.
type Cost struct {
	RequestCount        int     `json:"requests"`
	Seconds             float64 `json:"seconds"`
	ServerCPUSeconds    float64 `json:"server_cpu_seconds"`
	GeneratorCPUSeconds float64 `json:"generator_cpu_seconds"`
	// WriteBytes is the sum of the servers' write_bytes in /proc/PID/io.
	WriteBytes int64 `json:"write_bytes"`
	// DeviceBytes is what the whole machine wrote to block devices, file system journals included.
	DeviceBytes int64 `json:"device_bytes"`
	// NewBytes is the size of the single saves of new content.
	NewBytes int64 `json:"new_bytes"`
	// MachineCPUSeconds divides the time of all cores by state.
	MachineCPUSeconds map[string]float64 `json:"machine_cpu_seconds"`
	// Work has the servers' counters by "NAME CAUSE": those of /proc, and the dedupvol_work metrics.
	Work map[string]float64 `json:"work"`
}

// addCost adds the fields of added times sign, which is 1 or -1.
func (c *Cost) addCost(added Cost, sign int) {
	addScaled := func(total, values map[string]float64) map[string]float64 {
		total = addCounts(total, nil)
		for key, value := range values {
			total[key] += float64(sign) * value
		}
		return total
	}
	c.RequestCount += sign * added.RequestCount
	c.Seconds += float64(sign) * added.Seconds
	c.ServerCPUSeconds += float64(sign) * added.ServerCPUSeconds
	c.GeneratorCPUSeconds += float64(sign) * added.GeneratorCPUSeconds
	c.WriteBytes += int64(sign) * added.WriteBytes
	c.DeviceBytes += int64(sign) * added.DeviceBytes
	c.NewBytes += int64(sign) * added.NewBytes
	c.MachineCPUSeconds = addScaled(c.MachineCPUSeconds, added.MachineCPUSeconds)
	c.Work = addScaled(c.Work, added.Work)
}

// measureCost calls runPhase at StartTime, and adds its cost to the report.
func (r *run) measureCost(ctx context.Context, runPhase func() error) error {
	if r.StartTime != 0 {
		core.Sleep(ctx, time.Until(time.Unix(r.StartTime, 0)))
		return r.measureSteadyCost(ctx, runPhase)
	}
	if len(r.ServerPIDs) == 0 {
		return runPhase()
	}
	before, err := r.readCostWhenIdle(ctx)
	if err != nil {
		return err
	}
	if err := runPhase(); err != nil {
		return err
	}
	after, err := r.readCostWhenIdle(ctx)
	after.addCost(before, -1)
	r.report.Cost.addCost(after, 1)
	return err
}

// measureSteadyCost measures from Warmup to Duration, or to the end of runPhase if that is earlier. Servers that other
// generators use too never become idle.
func (r *run) measureSteadyCost(ctx context.Context, runPhase func() error) error {
	if len(r.ServerPIDs) == 0 {
		return runPhase()
	}
	running, stop := context.WithCancel(ctx)
	measured, start := make(chan error), time.Now()
	go func() {
		if r.Warmup > 0 && !core.Sleep(running, r.Warmup) {
			measured <- nil
			return
		}
		before, beforeErr := r.readCost(ctx)
		if r.Duration == 0 {
			<-running.Done()
		}
		core.Sleep(running, r.Duration-time.Since(start))
		after, err := r.readCost(ctx)
		after.addCost(before, -1)
		r.report.Cost.addCost(after, 1)
		measured <- errors.Join(beforeErr, err)
	}()
	err := runPhase()
	stop()
	return errors.Join(err, <-measured)
}

func (r *run) readCostWhenIdle(ctx context.Context) (Cost, error) {
	counters, err := r.readCost(ctx)
	for second := 0; err == nil && second < maxBackgroundSeconds && core.Sleep(ctx, time.Second); second++ {
		idleLimit := counters.ServerCPUSeconds + idleCPUSeconds*float64(len(r.ServerPIDs))
		if counters, err = r.readCost(ctx); counters.ServerCPUSeconds < idleLimit {
			break
		}
	}
	return counters, errors.Join(err, context.Cause(ctx))
}

func (c *Cost) writeText(w io.Writer) {
	count := float64(c.RequestCount)
	if count == 0 {
		return
	}
	fmt.Fprintf(w, "  CPU per request: servers %.3f ms, load generator %.3f ms\n",
		1e3*c.ServerCPUSeconds/count, 1e3*c.GeneratorCPUSeconds/count)
	fmt.Fprintf(w, "  written per request: servers %.1f kB, devices %.1f kB",
		float64(c.WriteBytes)/1e3/count, float64(c.DeviceBytes)/1e3/count)
	if c.NewBytes > 0 {
		fmt.Fprintf(w, "; per new byte: servers %.1f", float64(c.WriteBytes)/float64(c.NewBytes))
	}
	cores := map[string]float64{}
	for state, seconds := range c.MachineCPUSeconds {
		cores[state] = seconds / c.Seconds
	}
	fmt.Fprintf(w, "\n  cores over %.0f s and %.0f requests: servers %.1f, load generator %.1f; machine: %s\n",
		c.Seconds, count, c.ServerCPUSeconds/c.Seconds, c.GeneratorCPUSeconds/c.Seconds,
		formatLargest(cores, len(cores), "%s %.1f"))
	totals, causes := map[string]float64{}, map[string]map[string]float64{}
	for key, value := range c.Work {
		name, cause, _ := strings.Cut(key, " ")
		if totals[name] += value; cause != "" {
			causes[name] = addCounts(causes[name], map[string]float64{cause: value / count})
		}
	}
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		format := "%s %.3g"
		if totals[name]/count >= 100 {
			format = "%s %.0f"
		}
		line := fmt.Sprintf("  "+format+" (%.0f in all)  %s", name+" per request:", totals[name]/count, totals[name],
			formatLargest(causes[name], maxPrintedCauses, format))
		fmt.Fprintln(w, strings.TrimRight(line, " "))
	}
}
