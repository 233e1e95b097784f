package fsck

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/database"
	"github.com/wutong-build/dedupvol/internal/service/refsum"
)

// From core.Version5 on, a node stores the progress of its comparison of links and refs, and continues it after a restart.
// The progress only selects the rows to check, so one of any age is safe, and no write of it needs a sync. Pebble ends
// the process after a failed commit.

//go:generate go tool msgp -file comparison_progress.go -o comparison_progress_gen.go -io=false -tests=false -unexported
//msgp:vartuple comparisonCursor storedSelection

const (
	comparisonCursorKey = "mc"
	// selectionKey is separate, because a selection has up to 128 KiB, and the cursor changes with each page.
	selectionKey = "ms"
)

// comparisonPhase is a part of a comparison.
type comparisonPhase uint8

const (
	sumPhase comparisonPhase = iota
	linkPhase
	refPhase
)

// comparisonCursor exists from the start of a comparison until its end. The sumPhase has no Next, and starts again.
type comparisonCursor struct {
	Phase comparisonPhase
	Next  refsum.Position
}

// storedSelection has the refsum.Selection that the sumPhase has found.
type storedSelection struct{ Buckets []byte }

func (t *refComparer) storeProgress(key string, record codec.Message) {
	if t.config.Router.Endpoint().Versions().IsActive(core.Version5) {
		_ = t.config.DB.Set([]byte(key), codec.Encode(record), pebble.NoSync)
	}
}

// loadProgress reports whether the last process has left a comparison unfinished.
func (t *refComparer) loadProgress() (cursor comparisonCursor, _ refsum.Selection, exists bool) {
	var stored storedSelection
	exists, cursorErr := database.Get(t.config.DB, []byte(comparisonCursorKey), &cursor)
	if _, err := database.Get(t.config.DB, []byte(selectionKey), &stored); err != nil || cursorErr != nil || len(stored.Buckets) == 0 {
		cursor = comparisonCursor{}
	}
	return cursor, stored.Buckets, exists
}

func (t *refComparer) deleteProgress() {
	_ = t.config.DB.Delete([]byte(comparisonCursorKey), pebble.NoSync)
	_ = t.config.DB.Delete([]byte(selectionKey), pebble.NoSync)
}
