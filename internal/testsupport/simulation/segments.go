package simulation

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/node"
)

// blobHeaderPattern matches the magic number, version and encoding of a blob, and the high bytes of its size.
var blobHeaderPattern = regexp.MustCompile(`DV\x01[\x00-\x0f]\x00\x00`)

const residentHeaderPrefix = "DV\x01\x0e\x00\x00"

// countBlobHeaders counts the matches of blobHeaderPattern in data that have a valid checksum. A hash that zeros follow
// can match by chance. In a damaged file, the checksum of a real header may be wrong, so every match counts.
func countBlobHeaders(data []byte, isDamaged bool) (count int64) {
	const checksumOffset = 68
	for _, match := range blobHeaderPattern.FindAllIndex(data, -1) {
		header := data[match[0]:]
		if isDamaged || len(header) >= checksumOffset+crc32.Size && binary.BigEndian.Uint32(header[checksumOffset:]) ==
			crc32.Checksum(header[:checksumOffset], crc32.MakeTable(crc32.Castagnoli)) {
			count++
		}
	}
	return count
}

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
			isDamaged := slices.ContainsFunc(i.disk.damagedFiles, func(file damagedFile) bool { return file.path == path })
			headerCount += countBlobHeaders(data, isDamaged)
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
