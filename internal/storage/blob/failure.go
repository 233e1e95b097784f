package blob

import (
	"fmt"
	"sync/atomic"
)

// failureLatch keeps the first failed sync in Config.Directory or of the catalog.
type failureLatch struct {
	config     *Config
	fatalError atomic.Pointer[error]
}

// checkSync takes the result of a sync, and returns an error if it or any earlier sync failed. The
// kernel may drop the dirty pages of a failed fsync, so a later success proves nothing.
func (l *failureLatch) checkSync(err error) error {
	if err != nil {
		fatalError := fmt.Errorf("sync blob store %s: %w", l.config.Directory, err)
		if l.fatalError.CompareAndSwap(nil, &fatalError) {
			l.config.OnFatal(fatalError)
		}
	}
	if fatalError := l.fatalError.Load(); fatalError != nil {
		return *fatalError
	}
	return nil
}
