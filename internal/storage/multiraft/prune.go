package multiraft

import (
	"context"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
)

// pruneResults is the Task that removes results after Config.ResultRetention or their expiry.
func pruneResults(ctx context.Context, leader *Leader) {
	store, kind := leader.replica.store, leader.replica.machine.Kind
	epochs, retention := store.endpoint.Epochs(), store.config.ResultRetention
	retainedEpochs := max(uint64(retention/epochs.Interval()), 1)
	for core.Sleep(ctx, retention/4) {
		now, err := leader.replica.readEarliestTime(ctx)
		if err != nil {
			continue
		}
		prune := &fsm.PruneRequest{
			ResultFloor: max(uint64(epochs.Now()), retainedEpochs) - retainedEpochs,
			ExpiryFloor: uint64(now / fsm.ExpiryPeriod), KeepsGaps: true,
		}
		var firstResult uint64
		var hasExpired bool
		err = leader.Read(func(reader *fsm.Reader) {
			firstResult, hasExpired = prune.FindFirstResult(reader), prune.HasExpiredResults(reader)
		})
		isNeeded := func() bool { return err == nil && (firstResult < prune.ResultFloor || hasExpired) }
		if getFloorLimit := leader.replica.machine.GetFloorLimit; isNeeded() && getFloorLimit != nil {
			prune.ResultFloor = min(prune.ResultFloor, uint64(getFloorLimit(ctx)))
		}
		if store.endpoint.Versions().IsActive(core.Version5) {
			prune.ResultStart = firstResult // The next pass finds a result that is recorded below it meanwhile.
		}
		if isNeeded() {
			_, err = fsm.NewPruneCommand(kind).Call(routing.WithMaxDelay(ctx, leader.GetGatheringDelay()), store.config.Router,
				fsm.Header{Key: leader.GetStatus().Descriptor.Start}, prune)
		}
		leader.LogFailure(ctx, "prune results", err)
	}
}
