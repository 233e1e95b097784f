package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"time"

	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/internal/command/bench"
	"github.com/wutong-build/dedupvol/internal/core"
)

func newBenchCommand() *cli.Command {
	lines := []string{"Workloads, whose defaults the options override:"}
	for _, workload := range bench.Workloads {
		lines = append(lines, fmt.Sprintf("  %-16s %s", workload.Name, workload.Description))
	}
	return &cli.Command{
		Name: "bench", Usage: "measure a cluster or any S3 store, checking every answer", ArgsUsage: "WORKLOAD...",
		Description: strings.Join(lines, "\n"),
		Flags: []cli.Flag{
			&cli.BoolFlag{Name: "s3", Usage: "use S3, with $AWS_ACCESS_KEY_ID, $AWS_SECRET_ACCESS_KEY and $AWS_REGION"},
			&cli.StringFlag{Name: "bucket", Value: "bench", Usage: "save under the bucket or directory `NAME`"},
			&cli.IntFlag{
				Name: "clients", Usage: "concurrent clients of a closed loop, or agents of a burst", HideDefault: true,
				Validator: requirePositive[int],
			},
			&cli.IntFlag{
				Name: "count", Usage: "requests of a closed loop, paths to list, or trials", HideDefault: true,
				Validator: requirePositive[int],
			},
			&cli.StringFlag{
				Name: "size", Value: "0", Usage: "file `SIZE`, such as 16KiB; the largest size of mixed",
				HideDefault: true,
			},
			&cli.DurationFlag{
				Name: "duration", Usage: "length of an open loop", HideDefault: true,
				Validator: requirePositive[time.Duration],
			},
			&cli.FloatFlag{
				Name: "rate", Usage: "mean saves per second of an open loop", HideDefault: true,
				Validator: requirePositive[float64],
			},
			&cli.StringFlag{
				Name: "bulk-rate", Value: "0", Usage: "add `SIZE` per second of new 32 MiB files to mixed or peak",
				HideDefault: true,
			},
			&cli.StringFlag{
				Name: "corpus", Usage: "cut the files from those under `DIR`, instead of random bytes", TakesFile: true,
			},
			&cli.Uint64Flag{Name: "seed", Value: 1, Usage: "seed of the operations, sizes and schedule"},
			&cli.BoolFlag{Name: "keep", Usage: "do not delete the saved files"},
			&cli.IntSliceFlag{
				Name: "server-pids", Usage: "report the CPU time and disk writes of these local `PIDS` (Linux)",
			},
			&cli.StringFlag{Name: "heap", Value: "1GiB", Usage: "`SIZE` of the memory that is prepared for bursts"},
			&cli.StringFlag{
				Name: "request-log", TakesFile: true,
				Usage: "write the Unix start time, class, milliseconds and outcome of each request to `FILE`",
			},
			&cli.IntFlag{
				Name: "projects", Usage: "prefixes of a fleet workload", HideDefault: true, Validator: requirePositive[int],
			},
			&cli.StringFlag{Name: "content-key", Usage: "share popular content with the runs that have this `KEY`"},
			&cli.Int64Flag{
				Name: "start-time", Usage: "start at this Unix `TIME`, and report histograms for --merge", HideDefault: true,
				Validator: requirePositive[int64],
			},
			&cli.DurationFlag{Name: "warmup", Usage: "time after --start-time whose cost is not counted"},
			&cli.StringFlag{Name: "floor-listen", Usage: "echo the probes of other generators at `HOST:PORT`"},
			&cli.StringSliceFlag{Name: "floor-peers", Usage: "time bare round trips to these `ADDRESSES`"},
			&cli.StringFlag{Name: "floor-directory", Usage: "time bare fsyncs in `DIR`", TakesFile: true},
			&cli.StringSliceFlag{Name: "access-logs", Usage: "report the steps of the requests in the nodes' `FILES`"},
			&cli.StringFlag{
				Name: "ledger", Usage: "append the saves and deletes of a fleet workload to `FILE`, for fleet-verify", TakesFile: true,
			},
			&cli.BoolFlag{Name: "merge", Usage: "run nothing, and merge the files of --json reports in the arguments"},
			newJSONFlag(),
		},
		Action: runBench,
	}
}

func requirePositive[Number int | int64 | float64 | time.Duration](value Number) error {
	if value > 0 {
		return nil
	}
	return fmt.Errorf("%v is not positive", value)
}

func parseSizeFlag(command *cli.Command, name string) (int64, error) {
	size, err := parseSize("--"+name, command.String(name))
	if size > core.MaxFileSize {
		return 0, fmt.Errorf("--%s %q exceeds %s", name, command.String(name), formatSize(core.MaxFileSize))
	}
	return size, err
}

func runBench(ctx context.Context, command *cli.Command) error {
	if command.Bool("merge") {
		return mergeBenchReports(command)
	}
	size, sizeErr := parseSizeFlag(command, "size")
	bulkRate, rateErr := parseSizeFlag(command, "bulk-rate")
	heapSize, heapErr := parseSizeFlag(command, "heap")
	if err := errors.Join(sizeErr, rateErr, heapErr); err != nil {
		return err
	}
	parameters := bench.Parameters{
		Clients: command.Int("clients"), Count: command.Int("count"), Size: size,
		Duration: command.Duration("duration"),
		Rate:     command.Float("rate"), BulkRate: bulkRate, Seed: command.Uint64("seed"),
		KeepsFiles:   command.Bool("keep"),
		ServerPIDs:   command.IntSlice("server-pids"),
		ProjectCount: command.Int("projects"), ContentKey: command.String("content-key"),
		StartTime: command.Int64("start-time"), Warmup: command.Duration("warmup"),
		AccessLogs: command.StringSlice("access-logs"), LedgerPath: command.String("ledger"),
		Floor: bench.Floor{
			ListenAddress: command.String("floor-listen"), Peers: command.StringSlice("floor-peers"),
			Directory: command.String("floor-directory"),
		},
	}
	if command.IsSet("corpus") {
		var err error
		parameters.CorpusName = command.String("corpus")
		if parameters.Corpus, err = bench.LoadCorpus(os.DirFS(parameters.CorpusName)); err != nil {
			return fmt.Errorf("--corpus %q: %w", parameters.CorpusName, err)
		}
	}
	if command.IsSet("request-log") {
		file, err := os.Create(command.String("request-log"))
		if err != nil {
			return fmt.Errorf("--request-log: %w", err)
		}
		defer file.Close()
		parameters.RequestLog = log.New(file, "", 0)
	}
	growDescriptorTable()
	store, err := openBenchStore(ctx, command)
	if err != nil {
		return err
	}
	defer runtime.KeepAlive(prepareHeap(heapSize))
	var failures []error
	for _, name := range command.Args().Slice() {
		report, err := bench.Run(ctx, store, name, parameters)
		if err != nil {
			return err
		}
		failures = append(failures, writeBenchReport(command, report))
	}
	return errors.Join(failures...)
}

// writeBenchReport also returns an error for each class with a failed request.
func writeBenchReport(command *cli.Command, report *bench.Report) (err error) {
	if command.Bool("json") {
		err = json.NewEncoder(command.Root().Writer).Encode(report)
	} else {
		err = report.WriteText(command.Root().Writer)
	}
	for _, row := range report.Rows {
		if row.FailureCount > 0 {
			err = errors.Join(err, fmt.Errorf("%s: %d %s requests failed, the first with: %s",
				report.Workload, row.FailureCount, row.Class, row.FirstFailure))
		}
	}
	return err
}

func mergeBenchReports(command *cli.Command) error {
	var reports []*bench.Report
	for _, path := range command.Args().Slice() {
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		report := &bench.Report{}
		if err := json.Unmarshal(text, report); err != nil {
			return fmt.Errorf("%s is not one report of bench --json: %w", path, err)
		}
		reports = append(reports, report)
	}
	merged, err := bench.Merge(reports)
	if err != nil {
		return err
	}
	return writeBenchReport(command, merged)
}

// prepareHeap lets a burst allocate size bytes with neither a garbage collection nor a page fault. This
// process stands for thousands of machines, which would share neither. The result is a ballast: it uses
// no physical memory, and raises the heap target while it is reachable.
func prepareHeap(size int64) []byte {
	if size == 0 {
		return nil
	}
	isCollectorFixed.Store(true)
	debug.SetGCPercent(100)
	ballast, garbage := make([]byte, size), make([]byte, size)
	for offset := 0; offset < len(garbage); offset += os.Getpagesize() {
		garbage[offset] = 1
	}
	runtime.GC()
	return ballast
}

func openBenchStore(ctx context.Context, command *cli.Command) (bench.Store, error) {
	if !command.Bool("s3") {
		config, err := readClientConfig(command)
		if err != nil {
			return nil, err
		}
		remote, err := connectClient(ctx, command)
		return bench.NewNativeStore(remote, config, command.String("bucket")), err
	}
	connection, err := readEndpointConfig(command)
	if err != nil {
		return nil, err
	}
	config := bench.S3Config{
		Endpoints: connection.Endpoints, TLS: connection.TLS, Bucket: command.String("bucket"),
		Region:    cmp.Or(os.Getenv("AWS_REGION"), "us-east-1"),
		AccessKey: os.Getenv("AWS_ACCESS_KEY_ID"), SecretKey: os.Getenv("AWS_SECRET_ACCESS_KEY"),
	}
	if config.AccessKey == "" || config.SecretKey == "" {
		return nil, errors.New("--s3 needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	return bench.NewS3Store(ctx, config)
}
