package multiraft

import (
	"context"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// Leader is a Task's handle on the shard that the local node leads. The node may have been deposed
// without knowing it, so a Task acts only through commands that check their conditions when applied.
type Leader struct{ replica *replica }

// startTasks runs the tasks once the leader has applied everything that its predecessors committed.
func (r *replica) startTasks() {
	if r.leadership.cancelTasks != nil || r.state.Applied.Term != r.leadership.term {
		return
	}
	ctx, cancel := context.WithCancel(
		routing.WithTaskOrigin(r.ctx, func() *shard.Descriptor { return &r.view.Load().state.Descriptor }),
	)
	r.leadership.cancelTasks = cancel
	tasks := slices.Concat([]Task{pruneResults, completeMerge}, r.machine.Tasks, r.store.config.Tasks)
	for _, task := range tasks {
		r.store.group.Go(func() { task(ctx, &Leader{r}) })
	}
}

// GetStatus returns the replica's current status.
func (l *Leader) GetStatus() Status { return l.replica.view.Load().toStatus() }

// Changed returns a channel that is closed when the replica next applies an entry.
func (l *Leader) Changed() <-chan struct{} { return l.replica.view.Load().replaced }

// Read runs visit on the local rows. After an error, the caller discards what visit saw.
func (l *Leader) Read(visit func(*fsm.Reader)) error {
	return l.replica.readRows(func(reader *fsm.Reader, _ *fsm.State) { visit(reader) })
}

// LogFailure logs the error of a background action, unless it is nil or the Task was canceled.
func (l *Leader) LogFailure(ctx context.Context, action string, err error) {
	if err != nil && ctx.Err() == nil {
		l.replica.logger.Warn("background action failed", "action", action, "error", err)
	}
}

// TransferLeadership starts a handover to the voter on node. Writes wait until it ends.
func (l *Leader) TransferLeadership(node core.NodeID) {
	r := l.replica
	r.postFunction(func() {
		if member, ok := r.state.Descriptor.FindReplica(node); ok && r.leadership != nil {
			r.markActive()
			r.raft.TransferLeader(uint64(member.ID))
		}
	})
}

// Router returns the node's router.
func (l *Leader) Router() *routing.Router { return l.replica.store.config.Router }

// Task is background work that runs while the local replica leads a shard. It returns when ctx ends.
type Task func(ctx context.Context, leader *Leader)

// HostedMachine is a state machine with the tasks that the leader of each of its shards runs.
type HostedMachine struct {
	*fsm.Machine
	Tasks []Task
	// HasScatteredKeys means that the keys of a client's batch spread over all shards of the kind.
	HasScatteredKeys bool
}
