//go:build linux

// Command dense measures a store whose nodes have their own disks: ext4 on loop devices, which can be given the
// speed of hard disks. docs/performance.md has the method and the results.
//
//	dense [OPTION...] cost|mix|metadata SERVER [SERVE_FLAG...]
//
// SERVER is the path of a dedupvol, minio or weed binary. The command needs root, ip, mkfs.ext4 and memory for all
// data. It runs in its own network, mount and process namespaces, but it drops the whole machine's page cache.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"
)

var (
	nodeCount     = flag.Int("nodes", 24, "number of nodes")
	disksPerNode  = flag.Int("disks", 1, "disks of each node")
	diskGiB       = flag.Int64("disk-gib", 64, "size of each disk")
	isFull        = flag.Bool("full", false, "fill the disks to 75%, and leave their free space in scattered holes")
	parentPath    = flag.String("directory", os.TempDir(), "`directory` that stands for the SSDs")
	isSSDInMemory = flag.Bool("ssd-in-memory", false, "use memory for the SSDs")
	ssdSize       = flag.String("ssd-size", "90%", "with -ssd-in-memory: `size` of all SSDs together, such as 24G")
	usesS3        = flag.Bool("s3", false, "use dedupvol's S3 API, and not the Go client")
	duration      = flag.Duration("duration", 20*time.Second, "length of each phase")
	settleTimeout = flag.Duration("settle-timeout", 3*time.Minute, "longest wait for background work")
	seed          = flag.Uint64("seed", 1, "seed of the operations")

	fileMegabytes = numberList{5, 40}
	rates         numberList
	poolCount     = flag.Int("pool", 1000, "mix: files that are saved beforehand; metadata: all files")
	killsNode     = flag.Bool("repair", false, "mix: finally kill a node, and time its repair at the last rate")
)

// workDirectoryVariable is set in the process that runs in the new namespaces.
const workDirectoryVariable = "DENSE_WORK_DIRECTORY"

// numberList is a flag of positive numbers that are separated by commas.
type numberList []float64

func (l *numberList) String() string { return fmt.Sprint(*l) }

func (l *numberList) Set(text string) error {
	*l = nil
	for field := range strings.SplitSeq(text, ",") {
		number, err := strconv.ParseFloat(field, 64)
		if err != nil || number <= 0 {
			return fmt.Errorf("%q is not a positive number", field)
		}
		*l = append(*l, number)
	}
	return nil
}

func main() {
	log.SetFlags(0)
	flag.Var(&fileMegabytes, "megabytes", "cost, metadata: `sizes` of the files")
	flag.Var(&rates, "rates", "saves per second: for cost one for each size (14,7), for mix one for each phase (12,60)")
	flag.Parse()
	measure := map[string]func(context.Context, *testbed) error{
		"cost": measureCosts, "mix": measureMix, "metadata": measureMetadata,
	}[flag.Arg(0)]
	if measure == nil || flag.NArg() < 2 {
		log.Fatal("usage: dense [OPTION...] cost|mix|metadata SERVER [SERVE_FLAG...]; -help lists the options")
	}
	if *disksPerNode < 1 && flag.Arg(0) != "metadata" {
		log.Fatalf("dense: -disks is %d, and %s needs at least 1", *disksPerNode, flag.Arg(0))
	}
	// The outer process also survives an interrupt, to remove the directory.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	var err error
	if directory := os.Getenv(workDirectoryVariable); directory != "" && os.Getpid() == 1 {
		err = runInTestbed(ctx, directory, measure)
	} else {
		err = runInNamespaces(ctx)
	}
	if stop(); err != nil {
		log.Fatal("dense: ", err)
	}
}

// runInNamespaces repeats the command in new namespaces. The kernel then removes its processes and mounts, however
// it ends, and the counters of its loopback interface have no other traffic.
func runInNamespaces(ctx context.Context) error {
	directory, err := os.MkdirTemp(*parentPath, "dense-")
	if err != nil {
		return err
	}
	absolute, err := filepath.Abs(directory)
	if err == nil {
		command := exec.CommandContext(ctx, "/proc/self/exe", os.Args[1:]...)
		command.Env = append(os.Environ(), workDirectoryVariable+"="+absolute)
		command.Stdout, command.Stderr = os.Stdout, os.Stderr
		command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
		command.SysProcAttr = &syscall.SysProcAttr{
			Cloneflags: syscall.CLONE_NEWPID | syscall.CLONE_NEWNET, Unshareflags: syscall.CLONE_NEWNS,
		}
		err = command.Run()
	}
	return errors.Join(err, os.RemoveAll(directory))
}

// runCommand includes the output of a failed command in its error.
func runCommand(ctx context.Context, name string, arguments ...string) error {
	if output, err := exec.CommandContext(ctx, name, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %s: %w: %s", name, strings.Join(arguments, " "), err, output)
	}
	return nil
}
