package node

import (
	"context"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/database"
)

const (
	identityKey = "ni"
	epochKey    = "ne"

	epochWriteTimeout = 10 * time.Second
)

// loadIdentity restores epochs, and gives an empty node its ID.
func (n *Node) loadIdentity(epochs *core.EpochClock) (stored identity, err error) {
	var epoch core.Epoch
	if _, err := database.Get(n.db, []byte(epochKey), &epoch); err != nil {
		return stored, err
	}
	epochs.Observe(epoch)
	if exists, err := database.Get(n.db, []byte(identityKey), &stored); exists || err != nil {
		return stored, err
	}
	stored.Node = core.NewShortID[core.NodeID]()
	return stored, n.db.Set([]byte(identityKey), codec.Encode(&stored), pebble.Sync)
}

// advanceEpochs drives the epoch clock. It stores each epoch, so that pending items do not wait for
// the clock to catch up with them after a restart of the whole cluster.
func (n *Node) advanceEpochs(ctx context.Context) {
	epochs := n.Endpoint.Epochs()
	for delay := epochs.Advance(); core.Sleep(ctx, delay); {
		delay = epochs.Advance()
		n.epochWriteStart.Store(new(time.Now()))
		if err := n.db.Set([]byte(epochKey), codec.Encode(new(epochs.Now())), pebble.Sync); err != nil {
			n.config.OnFatal(fmt.Errorf("store the epoch: %w", err))
		}
		n.epochWriteStart.Store(nil)
	}
}

// checkDataDirectory fails while the write of an epoch hangs. The node can then neither vote nor seal.
func (n *Node) checkDataDirectory() error {
	if start := n.epochWriteStart.Load(); start != nil && time.Since(*start) > epochWriteTimeout {
		return fmt.Errorf("%w: a write under --data has not returned within %v", core.ErrUnavailable, epochWriteTimeout)
	}
	return nil
}
