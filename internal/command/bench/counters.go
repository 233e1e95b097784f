package bench

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
)

const (
	workMetricPrefix = "dedupvol_work_"
	scrapeTimeout    = 30 * time.Second
)

// readCost returns the current values of the counters.
func (r *run) readCost(ctx context.Context) (Cost, error) {
	cost := Cost{
		RequestCount: int(r.requestCount.Load()), NewBytes: r.newBytes.Load(),
		Seconds: float64(time.Now().UnixMilli()) / 1e3,
	}
	for _, pid := range r.ServerPIDs {
		server, err := readProcessCost(pid)
		if err != nil {
			return cost, fmt.Errorf("server process %d: %w", pid, err)
		}
		cost.addCost(server, 1)
	}
	own, err := readProcessCost(os.Getpid())
	cost.GeneratorCPUSeconds = own.ServerCPUSeconds
	return cost, errors.Join(err, cost.readMachineCounters(), r.addWorkMetrics(ctx, cost.Work))
}

func readProcessCost(pid int) (Cost, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return Cost{}, err
	}
	stat, statErr := process.Stat()
	transfers, ioErr := process.IO()
	threads, threadsErr := procfs.AllThreads(pid)
	work := map[string]float64{"io_calls read": float64(transfers.SyscR), "io_calls write": float64(transfers.SyscW)}
	for _, thread := range threads {
		if status, err := thread.NewStatus(); err == nil { // The thread may have ended.
			work["context_switches voluntary"] += float64(status.VoluntaryCtxtSwitches)
			work["context_switches preempted"] += float64(status.NonVoluntaryCtxtSwitches)
		}
	}
	return Cost{ServerCPUSeconds: stat.CPUTime(), WriteBytes: int64(transfers.WriteBytes), Work: work},
		errors.Join(statErr, ioErr, threadsErr)
}

func (c *Cost) readMachineCounters() error {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	stat, statErr := files.Stat()
	cpu := stat.CPUTotal
	c.MachineCPUSeconds = map[string]float64{
		"busy": cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ,
		"idle": cpu.Idle, "iowait": cpu.Iowait, "stolen": cpu.Steal,
	}
	c.DeviceBytes, err = readDeviceBytes()
	return errors.Join(statErr, err)
}

func readDeviceBytes() (int64, error) {
	text, err := os.ReadFile("/proc/vmstat")
	if err != nil {
		return 0, err
	}
	_, value, _ := strings.Cut(string(text), "\npgpgout ")
	var kibibytes int64
	if _, err := fmt.Sscan(value, &kibibytes); err != nil {
		return 0, fmt.Errorf("pgpgout in /proc/vmstat: %w", err)
	}
	return kibibytes << 10, nil
}

// addWorkMetrics adds the metrics of all endpoints of a native store to work.
func (r *run) addWorkMetrics(ctx context.Context, work map[string]float64) error {
	store, isNative := r.store.(nativeStore)
	if !isNative {
		return nil
	}
	scraper := &http.Client{
		Transport: &http.Transport{TLSClientConfig: store.config.TLS, DisableKeepAlives: true, DisableCompression: true},
		Timeout:   scrapeTimeout,
	}
	var scrapes errgroup.Group
	results := make([]map[string]float64, len(store.config.Endpoints))
	for index, endpoint := range store.config.Endpoints {
		scrapes.Go(func() (err error) {
			results[index], err = scrapeWorkMetrics(ctx, scraper, strings.TrimSuffix(endpoint, "/")+"/-/metrics")
			return err
		})
	}
	err := scrapes.Wait()
	for _, result := range results {
		addCounts(work, result)
	}
	return err
}

func scrapeWorkMetrics(ctx context.Context, scraper *http.Client, url string) (map[string]float64, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := scraper.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answered with status %d", url, response.StatusCode)
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", url, err)
	}
	work := map[string]float64{}
	for name, family := range families {
		name, isWork := strings.CutPrefix(strings.TrimSuffix(name, "_total"), workMetricPrefix)
		if !isWork {
			continue
		}
		for _, metric := range family.GetMetric() {
			var causes []string
			for _, label := range metric.GetLabel() {
				causes = append(causes, label.GetValue())
			}
			work[name+" "+strings.Join(causes, "/")] = metric.GetCounter().GetValue()
		}
	}
	return work, nil
}
