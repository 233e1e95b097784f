package simulation

import (
	"bytes"
	"context"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/node"
)

// blobHeaderPattern matches the magic number, version and encoding of a blob, and the high bytes of its size.
var blobHeaderPattern = regexp.MustCompile(`DV\x01[\x00-\x0f]\x00\x00`)

const residentHeaderPrefix = "DV\x01\x0e\x00\x00"

// checkRescan requires that crashes alone never make the blob catalog differ from the segments. A
// rescan would repair the difference, and so hide a missing fsync.
func (i *instance) checkRescan(opened *node.Node) {
	if opened.Blobs.IsRescanning() && len(i.disk.damagedFiles) == 0 {
		i.reportViolation("a node rescans its segments without cause: %s", i.name)
	}
}

// checkErasure requires that no disk would hold more blobs than its catalog lists, if it lost power.
func (s *simulation) checkErasure() error {
	for _, i := range s.instances {
		var headerCount int64
		var paths []string
		durable := disk{files: i.disk.files.CrashClone(vfs.CrashCloneCfg{})}
		for _, path := range durable.listBlobFiles() {
			if strings.Contains(path, "/uploads/") {
				continue // Their removal is not synced, because every start repeats it.
			}
			data := must(durable.files.UnsafeGetFileDataBuffer(path))
			headerCount += int64(len(blobHeaderPattern.FindAll(data, -1)))
			if strings.Contains(path, "/segments/") { // The record of a fragment has two headers.
				headerCount -= int64(bytes.Count(data, []byte(residentHeaderPrefix)) / 2)
			}
			paths = append(paths, path)
		}
		err := i.callNode(func(_ context.Context, n *node.Node) error {
			if blobCount := n.Blobs.GetUsage().BlobCount; headerCount > blobCount {
				return fmt.Errorf("%s has %d blobs in its catalog and %d in %s", i.name, blobCount, headerCount, paths)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// checkErasureDurability follows a write over the header at offset of path. Once the store reports no
// garbage, a power cut must not restore that header. It runs in the node's process, and ends with it.
func (d *mountedDisk) checkErasureDurability(path string, offset int64) {
	start := time.Now()
	for hasGarbage := true; hasGarbage; {
		time.Sleep(monitorInterval)
		hasGarbage = d.process.node == nil || d.process.node.Blobs.GetUsage().GarbageBytes > 0
	}
	// After a failed write, a compaction may have taken over the record and not yet removed its segment.
	if d.fullUntil.After(start) || hasBlobHeader(d.files, path, offset) {
		return
	}
	if hasBlobHeader(d.files.CrashClone(vfs.CrashCloneCfg{}), path, offset) {
		i := d.process.instance
		i.reportViolation("a power cut would restore an erased record: %s, offset %d of %s", i.name, offset, path)
	}
}

func hasBlobHeader(files *vfs.MemFS, path string, offset int64) bool {
	data, err := files.UnsafeGetFileDataBuffer(path)
	if err != nil || offset >= int64(len(data)) {
		return false
	}
	match := blobHeaderPattern.FindIndex(data[offset:])
	return match != nil && match[0] == 0
}
