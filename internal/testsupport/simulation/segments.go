package simulation

import (
	"bytes"
	"context"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/node"
)

// blobHeaderPrefix is the magic number, version and encoding of a blob, and the high bytes of its size.
var blobHeaderPrefix = []byte("DV\x01\x00\x00\x00")

// checkRescan requires that crashes alone never make the blob catalog differ from the segments. A
// rescan would repair the difference, and so hide a missing fsync.
func (i *instance) checkRescan(opened *node.Node) {
	if opened.Blobs.IsRescanning() && !i.hasDamagedFiles {
		i.reportViolation("a node rescans its segments without cause: %s", i.name)
	}
}

// checkErasure requires that no disk would hold more blobs than its catalog lists, if it lost power.
func (s *simulation) checkErasure() error {
	for _, i := range s.instances {
		var headerCount int64
		durable := disk{files: i.disk.files.CrashClone(vfs.CrashCloneCfg{})}
		for _, path := range durable.listBlobFiles() {
			if strings.HasPrefix(path, blobDirectory+"/uploads/") {
				continue // Their removal is not synced, because every start repeats it.
			}
			data := must(durable.files.UnsafeGetFileDataBuffer(path))
			headerCount += int64(bytes.Count(data, blobHeaderPrefix))
		}
		err := i.callNode(func(_ context.Context, n *node.Node) error {
			if blobCount := n.Blobs.GetUsage().BlobCount; headerCount > blobCount {
				return fmt.Errorf("%s has %d blobs on its disk and %d in its catalog", i.name, headerCount, blobCount)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
