// Command simulate runs seeds of the deterministic simulation. See docs/internals/simulation.md.
//
// Built normally, it builds a copy of itself with the patches in this directory, and runs that. The
// copy needs neither the source nor Go, and starts one process for each seed.
package main

import (
	"flag"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/wutong-build/dedupvol/internal/testsupport/simulation"
	"github.com/wutong-build/dedupvol/internal/testsupport/simulation/scheduler"
)

var (
	seedCount = flag.Uint64("seeds", 300, "number of seeds to run; 0 only builds")
	firstSeed = flag.Uint64("first", 1, "first seed")
	replay    = flag.Bool("replay", false, "run only the first seed, and print its log")
	mutations = flag.String("mutations", "",
		"require that a seed catches each mutation whose name matches this `regexp`")
	binary   = flag.String("binary", "bin/simulate", "`path` at which to build the patched program")
	timeout  = flag.Duration("timeout", 3*time.Minute, "real time after which a seed counts as spinning")
	isWorker = flag.Bool("worker", false, "simulate the first seed in this process (internal)")
	logLevel slog.Level
)

func main() {
	flag.TextVar(&logLevel, "log-level", slog.LevelInfo, "lowest `level` that -replay prints")
	flag.Parse()
	if err := runCommand(); err != nil {
		fmt.Fprintln(os.Stderr, "simulate:", err)
		os.Exit(1)
	}
}

func runCommand() error {
	switch {
	case scheduler.RunBubble == nil:
		path, err := filepath.Abs(*binary)
		if err == nil {
			err = buildPatchedProgram(path, *mutations != "")
		}
		if err != nil {
			return err
		}
		return runAttached(exec.Command(path, os.Args[1:]...))
	case *seedCount == 0:
	case *isWorker:
		simulation.Run(*firstSeed, logLevel)
	case *replay:
		return runAttached(newWorker(*firstSeed, *mutations, logLevel))
	case *mutations != "":
		return runMutations()
	default:
		return runSeeds()
	}
	return nil
}

func runAttached(command *exec.Cmd) error {
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	return command.Run()
}
