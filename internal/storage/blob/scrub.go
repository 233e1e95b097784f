package blob

import (
	"context"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

// minScrubCost is the least number of bytes that a read is charged, which bounds reads per second.
const minScrubCost = 64 << 10

func (s *Store) runScrubber(ctx context.Context) {
	for core.Sleep(ctx, s.config.ScrubInterval) {
		if err := s.scrubBlobs(ctx); err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("scrub failed", "error", err)
		}
	}
}

// scrubBlobs verifies the blobs from the saved cursor to the end of the catalog. It sleeps about
// once per second and then saves the cursor, so that restarts do not starve the last keys.
func (s *Store) scrubBlobs(ctx context.Context) error {
	cursor := s.getState().ScrubCursor
	var delay time.Duration
	paceRead := func(size int) error {
		cost := max(size, min(minScrubCost, s.config.BlockSize))
		// Keys are random, so the disks share the rate evenly.
		bytesPerSecond := s.config.ScrubBytesPerSecond * int64(max(len(s.listDiskMounts()), 1))
		delay += time.Duration(cost) * time.Second / time.Duration(bytesPerSecond)
		if delay < time.Second || !core.Sleep(ctx, delay) {
			return ctx.Err()
		}
		delay = 0
		return s.saveScrubCursor(cursor)
	}
	buffer := make([]byte, s.config.BlockSize+MaxProofSize)
	err := s.visitBlobs(cursor, func(info Info) error {
		if err := s.verifyBlob(info.Key, buffer, paceRead); err != nil && !IsLost(err) && ctx.Err() == nil {
			s.config.Logger.Warn("scrub skipped a blob", "blob", info.Key, "error", err)
		}
		cursor = info.Key
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	return s.saveScrubCursor(Key{})
}

func (s *Store) saveScrubCursor(cursor Key) error {
	return s.updateCatalog(func(t *transaction) error {
		t.state.ScrubCursor = cursor
		return nil
	})
}

func (s *Store) verifySmallBlob(key Key, row record) error {
	return s.verifyBlob(key, make([]byte, row.StoredSize), func(int) error { return nil })
}

// verifyBlob reads every block of a blob into buffer, and calls afterRead with the size of each. It
// holds no pin during that call, so a paced pass does not retain the space of a deleted blob.
func (s *Store) verifyBlob(key Key, buffer []byte, afterRead func(size int) error) error {
	for index := int64(0); ; index++ {
		reader, err := s.OpenReader(key)
		if err != nil {
			return err
		}
		_ = reader.PrefetchBlock(context.Background(), index, disk.Background) // fails only with its context
		encoded, err := reader.ReadBlock(index, buffer)
		reader.Close()
		if err != nil {
			return err
		}
		if err := afterRead(len(encoded)); err != nil || index == reader.layout.CountBlocks()-1 {
			return err
		}
	}
}
