package quota

import (
	"context"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const (
	// fenceInterval limits the rate of the fences for one shard.
	fenceInterval = 100 * time.Millisecond
	// fenceTimeout bounds the memory of the abandoned saves while their shard is unavailable.
	fenceTimeout = 2 * time.Minute
)

// abandonedSave is a save with an unknown outcome. Its link may be delayed in a socket or a log, where no measurement
// counts it.
type abandonedSave struct {
	reservation Reservation
	deadline    time.Time
}

// FinishUnknown is Finish for a save whose link may still apply. It keeps the bytes reserved until the link is fenced.
func (r Reservation) FinishUnknown() {
	if r.guard != nil {
		r.guard.addAbandoned(abandonedSave{reservation: r, deadline: time.Now().Add(fenceTimeout)})
	}
}

func (g *Guard) addAbandoned(save abandonedSave) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.abandoned = append(g.abandoned, save)
	select {
	case g.abandonedSignal <- struct{}{}:
	default:
	}
}

// runFences makes a separate call for each shard, so that an unavailable one delays no other.
func (g *Guard) runFences(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for {
		select {
		case <-ctx.Done():
			return
		case <-g.abandonedSignal:
		}
		for _, saves := range g.takeAbandoned() {
			calls.Go(func() { g.fenceSaves(ctx, saves) })
		}
		if !core.Sleep(ctx, fenceInterval) {
			return
		}
	}
}

func (g *Guard) takeAbandoned() map[shard.ID][]abandonedSave {
	g.mu.Lock()
	saves := g.abandoned
	g.abandoned = nil
	g.mu.Unlock()
	savesByShard := map[shard.ID][]abandonedSave{}
	for _, save := range saves {
		id := g.router.Map().FindID(shard.Namespace, shard.Key(save.reservation.charge.Path))
		savesByShard[id] = append(savesByShard[id], save)
	}
	return savesByShard
}

func (g *Guard) fenceSaves(ctx context.Context, saves []abandonedSave) {
	paths := batching.Map(saves, func(save abandonedSave) core.Path { return save.reservation.charge.Path })
	for index, isFenced := range g.namespace.FenceAbandoned(ctx, paths) {
		if save := saves[index]; isFenced || time.Now().After(save.deadline) {
			save.reservation.Finish(true)
		} else {
			g.addAbandoned(save)
		}
	}
}
