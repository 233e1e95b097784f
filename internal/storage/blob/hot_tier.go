package blob

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
)

// While clients read enough large blobs for their seeks to matter, new and popular ones are hot: they are files in
// Config.Directory, and on no disk. Otherwise every blob moves to a disk as soon as it can. See journal/hot-tier.md.

const (
	// hotEpochs, an hour by default, is how long a blob stays hot after its seal or its last read.
	hotEpochs = 360
	// That period shrinks to zero as the free space of Config.Directory falls from hotHeadroomPercent to
	// moveHeadroomPercent, so the blobs leave in the order of their last use.
	hotHeadroomPercent = 50
	// readRateEpochs is the period over which reads are counted.
	readRateEpochs = 6
	// A blob returns from a disk once it was read in promotionReadCount epochs of one hot period. Its two moves cost
	// about as much disk time as that many reads.
	promotionReadCount = 4
	// maxTrackedBlobs take about 40 MB.
	maxTrackedBlobs = 256 << 10
	// maxQueuedPromotions bounds the promotions of one round of the mover.
	maxQueuedPromotions = 64
)

// readHistory describes the recent reads of one blob.
type readHistory struct {
	lastEpoch core.Epoch
	// epochCount is the number of epochs with a read.
	epochCount int
}

// hotTier tracks the reads of clients. A restart forgets them.
type hotTier struct {
	mounts *mountTable
	// promotions are popular records on the disks.
	promotions chan storedBlob

	mu        sync.Mutex
	histories *simplelru.LRU[Key, readHistory]
	// readCount is the number of reads since periodStart.
	readCount   int
	periodStart time.Time
	// activeUntil is one period after the last one with Config.HotReadRate.
	activeUntil time.Time
}

func newHotTier(mounts *mountTable) *hotTier {
	histories, _ := simplelru.NewLRU[Key, readHistory](maxTrackedBlobs, nil) // fails only for a size below 1
	return &hotTier{mounts: mounts, histories: histories, promotions: make(chan storedBlob, maxQueuedPromotions)}
}

// recordRead notes that a client reads block index of b. Only the first block counts toward the rate.
func (h *hotTier) recordRead(b storedBlob, index int64) {
	if !h.mounts.HasDisks() || !b.isMovable() && !b.isInDiskExtent() {
		return
	}
	now := h.mounts.config.Epochs.Now()
	h.mu.Lock()
	defer h.mu.Unlock()
	if index == 0 {
		h.countRead()
	}
	history, _ := h.histories.Get(b.key)
	if history.lastEpoch == now {
		return
	}
	if history.lastEpoch+hotEpochs < now {
		history.epochCount = 0
	}
	history = readHistory{lastEpoch: now, epochCount: history.epochCount + 1}
	if b.isInDiskExtent() && history.epochCount >= promotionReadCount {
		select {
		case h.promotions <- b:
			history.epochCount = 0
		default: // The next read tries again.
		}
	}
	h.histories.Add(b.key, history)
}

// countRead requires mu.
func (h *hotTier) countRead() {
	config, now := h.mounts.config, time.Now()
	period := readRateEpochs * config.Epochs.Interval()
	if now.Sub(h.periodStart) > period {
		h.periodStart, h.readCount = now, 0
	}
	h.readCount++
	if float64(h.readCount) >= config.HotReadRate*period.Seconds()*float64(len(config.Disks.Directories)) {
		h.activeUntil = h.periodStart.Add(2 * period)
	}
}

// computeHotPeriod returns the number of epochs for which a use now keeps a blob hot.
func (h *hotTier) computeHotPeriod() core.Epoch {
	h.mu.Lock()
	isActive := time.Now().Before(h.activeUntil)
	h.mu.Unlock()
	if !isActive {
		return 0
	}
	const percentRange = hotHeadroomPercent - moveHeadroomPercent
	surplusPercent := min(max(h.mounts.measureFreePercent()-moveHeadroomPercent, 0), percentRange)
	return core.Epoch(hotEpochs * surplusPercent / percentRange)
}

// hotWindow is the last period epochs up to now. A blob whose last use is in it is hot.
type hotWindow struct {
	period, now core.Epoch
}

func (w hotWindow) contains(lastUse core.Epoch) bool {
	return w.period > 0 && lastUse != UnknownEpoch && lastUse+w.period > w.now
}

// computeHotWindow returns an empty window for a disk.
func (m *mount) computeHotWindow() hotWindow {
	if m.disk != nil {
		return hotWindow{}
	}
	return hotWindow{period: m.mounts.hotTier.computeHotPeriod(), now: m.config.Epochs.Now()}
}

// getLastUse returns the epoch of the seal or the last read of b.
func (h *hotTier) getLastUse(b storedBlob) core.Epoch {
	h.mu.Lock()
	defer h.mu.Unlock()
	history, _ := h.histories.Peek(b.key)
	return max(b.Epoch, history.lastEpoch)
}

// promoteBlobs moves the queued records to Config.Directory, unless that would displace a hot blob.
func (h *hotTier) promoteBlobs(ctx context.Context) (err error) {
	for range len(h.promotions) {
		b := <-h.promotions
		if source := h.mounts.findMount(b.Disk); source != nil && h.computeHotPeriod() == hotEpochs {
			coverage.Mark("popular blob moved to the data directory")
			err = errors.Join(err, h.mounts.data.moveToFile(ctx, source, b))
		}
	}
	return err
}
