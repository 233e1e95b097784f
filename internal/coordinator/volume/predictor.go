package volume

import "sync/atomic"

// minNewUploadStreak is rare by chance: with 70% duplicates, 9% of uploads follow two new ones.
const minNewUploadStreak = 2

// noveltyPredictor guesses from the node's last large uploads whether the next one has new content.
//
// Without a declared hash, that is known only at the end of the body. A duplicate is best discarded in the
// page cache. New content is best written while it arrives, and without the cost of allocating those pages.
type noveltyPredictor struct{ newUploadStreak atomic.Int64 }

func (p *noveltyPredictor) expectsNewContent() bool {
	return p.newUploadStreak.Load() >= minNewUploadStreak
}

func (p *noveltyPredictor) recordUpload(isDuplicate bool) {
	if isDuplicate {
		p.newUploadStreak.Store(0)
	} else {
		p.newUploadStreak.Add(1)
	}
}
