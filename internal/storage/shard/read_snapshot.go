package shard

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wutong-build/dedupvol/internal/core"
)

// ReadSnapshot runs visit on the rows as they were when mark ran. No command runs at the same time as
// mark, which must not block, so a Task can combine what visit reads with the commands that follow.
func (l *Leader) ReadSnapshot(ctx context.Context, mark func(), visit func(*Reader)) error {
	r, opened := l.replica, make(chan *pebble.Snapshot)
	var applied state
	r.postFunction(func() {
		mark()
		applied = r.state
		snapshot := r.store.config.DB.NewSnapshot()
		select {
		case opened <- snapshot:
		case <-ctx.Done():
			_ = snapshot.Close() // fails only if repeated
		}
	})
	select {
	case snapshot := <-opened:
		reader := &Reader{source: snapshot, descriptor: &applied.Descriptor, state: &applied}
		visit(reader)
		return errors.Join(reader.err, snapshot.Close())
	case <-ctx.Done():
		return fmt.Errorf("%w: the node no longer leads shard %s", core.ErrUnavailable, r.id)
	}
}
