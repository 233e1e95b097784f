package upload

import "context"

// IsReady reports whether Wait would return at once. It waits for that until ctx ends.
func (e *ExtraReplica) IsReady(ctx context.Context) bool {
	select {
	case <-e.run.ended:
		return true
	case <-ctx.Done():
		return false
	}
}
