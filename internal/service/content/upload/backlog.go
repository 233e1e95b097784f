package upload

import (
	"context"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// While the conversions of an index leader are far behind, saves code all sizes that get a code. That slows the saves by
// the work that they would have queued, so the backlog has no inflow. See journal/bounded-backlog.md.

// backlogDuration is how long one report of a backlog lasts. The busy leaders renew it with each miss of a lookup.
const backlogDuration = time.Second

// ReportBacklog records that an index leader is far behind with its conversions.
func (u *Uploader) ReportBacklog() { u.backlogEnd.Store(new(time.Now().Add(backlogDuration))) }

func (u *Uploader) hasBacklog() bool {
	end := u.backlogEnd.Load()
	return end != nil && time.Now().Before(*end)
}

// sealSmallCoded returns the fragments of a small body, or false if it needs replicas.
func (u *Upload) sealSmallCoded(ctx context.Context) (_ Sealed, isSufficient bool) {
	u.declaredSize, u.isComplete = u.size, true
	if !u.reserveCodingMemory(ctx) {
		return Sealed{}, false
	}
	defer u.shrinkCodingMemory(0)
	block := buffer.Copy(u.memory) // which the compression overwrites
	u.hasher = blob.NewContentHasher(u.uploader.Store.BlockSize())
	u.hasher.HashBlock(block.Data)
	op := operation{block: block, command: uploadCommand{Size: u.size}}
	op.compressed = u.uploader.compressor.startCompression(block, nil, u.hasher, 0)
	stream := u.openCodedStream(ctx, []operation{op})
	if stream == nil {
		block.Release()
		return Sealed{}, false
	}
	defer stream.close()
	if stream.queueBlock(ctx, op) != nil || stream.finishStream(ctx) != nil {
		return Sealed{}, false
	}
	coverage.Mark("small save was coded beside a backlog")
	return stream.sealFragments(ctx, core.Content{Fingerprint: u.fingerprint, Size: u.size})
}
