package repair

import (
	"math"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// sweepDivisor makes one sweep convert the oldest eighth of the period that a backlog spans. Reading an entry costs about
// a thousandth of its conversion.
const sweepDivisor = 8

// sweep is one scan of the entries of a class. Those are ordered by fingerprint, so each sweep converts only the oldest
// that the previous one has omitted. The first omits all.
type sweep struct {
	next shard.Key
	// dueEpoch is above the commit epochs of the entries to convert, unless they are too new.
	dueEpoch core.Epoch
	// oldestEpoch and oldestOmittedEpoch are those of the pages so far, and previousOldestEpoch that of the previous sweep.
	oldestEpoch, oldestOmittedEpoch, previousOldestEpoch core.Epoch
}

func newSweep(dueEpoch, previousOldestEpoch core.Epoch) sweep {
	return sweep{
		dueEpoch: dueEpoch, previousOldestEpoch: previousOldestEpoch,
		oldestEpoch: math.MaxUint64, oldestOmittedEpoch: math.MaxUint64,
	}
}

// recordPage starts the next sweep after the last page. It returns false if no entry below maxDueEpoch is left to try.
func (s *sweep) recordPage(page index.ClassPage, maxDueEpoch core.Epoch) (hasWork bool) {
	s.next, s.oldestEpoch = page.Next, min(s.oldestEpoch, page.OldestEpoch)
	s.oldestOmittedEpoch = min(s.oldestOmittedEpoch, page.OldestOmittedEpoch)
	if page.Next != "" {
		return true
	}
	omitted := min(s.oldestOmittedEpoch, maxDueEpoch)
	*s = newSweep(omitted+1+(maxDueEpoch-omitted)/sweepDivisor, s.oldestEpoch)
	return omitted < maxDueEpoch
}

// getOldestEpoch returns the lowest commit epoch of the entries that this sweep and the previous one have seen.
func (s *sweep) getOldestEpoch() core.Epoch { return min(s.oldestEpoch, s.previousOldestEpoch) }
