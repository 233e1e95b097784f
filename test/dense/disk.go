//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// disk is ext4 on a loop device.
type disk struct {
	path, image string
	// device is zero until the image is mounted.
	device uint64
}

func (d *disk) formatImage(ctx context.Context) error {
	// The option spares the disk the background initialization of its inode tables.
	size := fmt.Sprint(*diskGiB, "G")
	return runCommand(ctx, "mkfs.ext4", "-q", "-m", "0", "-E", "assume_storage_prezeroed=1,nodiscard", d.image, size)
}

func (d *disk) mountImage(ctx context.Context) error {
	if err := os.MkdirAll(d.path, 0o700); err != nil {
		return err
	}
	if err := runCommand(ctx, "mount", "-t", "ext4", "-o", "loop,noatime", d.image, d.path); err != nil {
		return err
	}
	var stat unix.Stat_t
	if err := unix.Stat(d.path, &stat); err != nil {
		return err
	}
	d.device = stat.Dev
	rotational := formatDevicePath(d.device, "queue/rotational")
	return errors.Join(os.WriteFile(rotational, []byte("1"), 0), os.Remove(filepath.Join(d.path, "lost+found")))
}

func formatDevicePath(device uint64, attribute string) string {
	return fmt.Sprintf("/sys/dev/block/%d:%d/%s", unix.Major(device), unix.Minor(device), attribute)
}

func (d *disk) unmountImage() error {
	if d.device == 0 {
		return nil
	}
	return unix.Unmount(d.path, unix.MNT_DETACH)
}

func (d *disk) syncFileSystem() error {
	directory, err := os.Open(d.path)
	if err != nil {
		return err
	}
	defer directory.Close()
	return unix.Syncfs(int(directory.Fd()))
}

// fillWithHoles imitates years of saves and deletes in seconds. It allocates 98% of the disk without writing it,
// and frees a quarter again in pieces with the sizes of fragments.
func (d *disk) fillWithHoles() error {
	const medianHoleBytes, maxHoleBytes, blockBytes = 512 << 10, 64 << 20, 4096
	var stat unix.Statfs_t
	if err := unix.Statfs(d.path, &stat); err != nil {
		return err
	}
	filler, err := os.Create(filepath.Join(d.path, ".filler"))
	if err != nil {
		return err
	}
	defer filler.Close()
	size, random := int64(stat.Bavail)*stat.Bsize/100*98, rand.New(rand.NewPCG(*seed, 0))
	if err := unix.Fallocate(int(filler.Fd()), 0, 0, size); err != nil {
		return err
	}
	for offset := int64(0); offset < size; {
		length := min(int64(medianHoleBytes*math.Exp(1.5*random.NormFloat64())), maxHoleBytes)
		length = (length/blockBytes + 1) * blockBytes
		if random.IntN(4) == 0 {
			const mode = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE
			if err := unix.Fallocate(int(filler.Fd()), mode, offset, length); err != nil {
				return err
			}
		}
		offset += length
	}
	return d.syncFileSystem()
}

// dropCaches drops the clean pages, inodes and directory entries of the whole machine.
func dropCaches() error { return os.WriteFile("/proc/sys/vm/drop_caches", []byte("3"), 0) }
