//go:build linux

package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/wutong-build/dedupvol/internal/command/bench"
)

// peerAddress is a local address outside 127.0.0.0/8, which MinIO rejects in a container.
const peerAddress = "192.0.2.1"

// testbed is a running store on its disks. Its paths are those of `dedupvol cluster up`.
type testbed struct {
	directory string
	server    string
	disks     []*disk
	// model is nil if the disks have the speed of memory.
	model  *diskModel
	tracer *tracer
	system system
	store  bench.Store
}

// system is one of the stores that can be measured.
type system interface {
	// startNodes returns once the store accepts requests.
	startNodes(ctx context.Context) (bench.Store, error)
	// waitUntilCoded returns once all files are erasure coded and on the disks.
	waitUntilCoded(ctx context.Context) error
}

func (t *testbed) getNodePath(node int, name string) string {
	return filepath.Join(t.directory, fmt.Sprint("node-", node), name)
}

func (t *testbed) listDiskPaths(node int) (paths []string) {
	for number := 1; number <= *disksPerNode; number++ {
		paths = append(paths, t.getNodePath(node, fmt.Sprint("disk-", number)))
	}
	return paths
}

func runInTestbed(ctx context.Context, directory string, measure func(context.Context, *testbed) error) (err error) {
	t := &testbed{directory: directory}
	if t.server, err = filepath.Abs(flag.Arg(1)); err != nil {
		return err
	}
	if err := t.prepareNamespaces(ctx); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, t.removeResources()) }()
	if err := t.createDisks(ctx, flag.Arg(0) == "mix"); err != nil {
		return err
	}
	if flag.Arg(0) != "metadata" {
		if t.tracer, err = startTracer(filepath.Join(directory, "tracing"), t.disks); err != nil {
			return err
		}
	}
	switch filepath.Base(t.server) {
	case "minio":
		t.system = minio{t}
	case "weed":
		t.system = seaweed{t}
	default:
		t.system = &dedupvol{testbed: t, serveFlags: flag.Args()[2:]}
	}
	if t.store, err = t.system.startNodes(ctx); err != nil {
		return errors.Join(err, t.readLogTail())
	}
	if *isFull {
		if err := t.visitDisks((*disk).fillWithHoles); err != nil {
			return err
		}
	}
	return measure(ctx, t)
}

func (t *testbed) prepareNamespaces(ctx context.Context) error {
	if *isSSDInMemory {
		if err := mountMemory(t.directory, *ssdSize); err != nil {
			return err
		}
	}
	return errors.Join(
		unix.Mount("proc", "/proc", "proc", 0, ""),
		runCommand(ctx, "ip", "link", "set", "lo", "up"),
		runCommand(ctx, "ip", "address", "add", peerAddress+"/32", "dev", "lo"))
}

func mountMemory(directory, size string) error {
	return errors.Join(os.MkdirAll(directory, 0o700), unix.Mount("tmpfs", directory, "tmpfs", 0, "size="+size))
}

func (t *testbed) createDisks(ctx context.Context, isModeled bool) (err error) {
	images := filepath.Join(t.directory, "images")
	// Disks that outgrow this limit fail, instead of stalling the whole machine.
	if err := mountMemory(images, "60%"); err != nil {
		return err
	}
	var imagePaths []string
	for node := 1; node <= *nodeCount; node++ {
		for _, path := range t.listDiskPaths(node) {
			imagePaths = append(imagePaths, filepath.Join(images, fmt.Sprint(len(t.disks))))
			t.disks = append(t.disks, &disk{path: path, image: imagePaths[len(t.disks)]})
		}
	}
	if err := t.visitDisks(func(d *disk) error { return d.formatImage(ctx) }); err != nil {
		return err
	}
	if isModeled {
		modeled := filepath.Join(t.directory, "modeled")
		if t.model, err = mountDiskModel(modeled, imagePaths); err != nil {
			return err
		}
		for _, d := range t.disks {
			d.image = filepath.Join(modeled, filepath.Base(d.image))
		}
	}
	// Concurrent mounts would compete for the same free loop device.
	for _, d := range t.disks {
		if err := d.mountImage(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (t *testbed) visitDisks(visit func(*disk) error) error {
	var group errgroup.Group
	for _, d := range t.disks {
		group.Go(func() error { return visit(d) })
	}
	return group.Wait()
}

// readLogTail returns the end of the first node's log as an error.
func (t *testbed) readLogTail() error {
	text, _ := os.ReadFile(t.getNodePath(1, "log"))
	return fmt.Errorf("log of node 1: %s", text[max(len(text)-1500, 0):])
}

// listServerProcesses returns all other processes of the namespace, which this one has started.
func listServerProcesses() (servers procfs.Procs, err error) {
	processes, err := procfs.AllProcs()
	for _, process := range processes {
		if process.PID != os.Getpid() {
			servers = append(servers, process)
		}
	}
	return servers, err
}

// stopServers returns once all servers have exited.
func stopServers(signal syscall.Signal) error {
	servers, err := listServerProcesses()
	for _, server := range servers {
		_ = syscall.Kill(server.PID, signal) // it may have exited
	}
	for _, server := range servers {
		_, _ = syscall.Wait4(server.PID, nil, 0, nil)
	}
	return err
}

// removeResources unmounts the disks while this process still serves their images.
func (t *testbed) removeResources() error {
	if t.model != nil {
		t.model.isCharging.Store(false)
	}
	err := stopServers(syscall.SIGKILL)
	if t.tracer != nil {
		err = errors.Join(err, t.tracer.removeInstance())
	}
	return errors.Join(err, t.visitDisks((*disk).unmountImage))
}
