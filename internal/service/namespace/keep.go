package namespace

import (
	"context"
	"fmt"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// A link with a core.File.KeptUntil is safe from retention until that time, whatever the rules are or become. The shard
// sets it by its latest time, and checks it by its earliest when it applies a delete. An overwrite inherits it.

//go:generate go tool msgp -file keep.go -o keep_gen.go -io=false -tests=false -unexported
//msgp:vartuple Presence KeepRequest

var (
	presenceQuery = fsm.NewQuery[codec.Empty, Presence](shard.Namespace, 75).
			AllowFollowerReads().FollowStripes().RequireVersion(core.Version5)
	keepCommand = fsm.NewCommand[KeepRequest, Presence](shard.Namespace, 76).FollowStripes().RequireVersion(core.Version5)
)

// Presence is the part of a link that an existence check needs. It is the zero value for an absent path.
type Presence struct {
	Exists, IsTree     bool
	Fingerprint        core.Fingerprint
	Size               int64
	LastUse, KeptUntil core.Timestamp
}

// KeepRequest raises core.File.KeptUntil to Age after the command.
type KeepRequest struct {
	Age time.Duration
}

// PresenceCall reads the link at the path Key.
type PresenceCall = fsm.Call[codec.Empty, Presence]

// ReadPresence performs calls with one request for each shard.
func (c Client) ReadPresence(ctx context.Context, calls []PresenceCall) {
	presenceQuery.CallBatch(ctx, c.router, calls)
}

// KeepCall keeps the link at the path Key, and records a read of it.
type KeepCall = fsm.Call[KeepRequest, Presence]

// KeepLinks performs calls with one command for each shard. They may be repeated.
func (c Client) KeepLinks(ctx context.Context, calls []KeepCall) {
	keepCommand.CallBatch(ctx, c.router, calls)
}

func newPresence(file *core.File) Presence {
	return Presence{
		Exists: true, IsTree: file.Tree != nil, Fingerprint: file.Fingerprint, Size: file.Size,
		LastUse: file.GetLastUse(), KeptUntil: file.KeptUntil,
	}
}

func servePresence(_ context.Context, reader *fsm.Reader, key shard.Key, _ *codec.Empty) (Presence, error) {
	if file := getLink(reader, key); file != nil {
		return newPresence(file), nil
	}
	return Presence{}, nil
}

func applyKeep(tx *fsm.Transaction, key shard.Key, request *KeepRequest) (Presence, error) {
	var file core.File
	row := fsm.Row{Table: linkTable, Key: key}
	if !tx.Get(row, &file) {
		return Presence{}, nil
	}
	file.LastRead, file.KeptUntil = max(file.LastRead, tx.Time()), max(file.KeptUntil, tx.Time().Add(request.Age))
	tx.Set(row, &file)
	return newPresence(&file), nil
}

// computeKeptUntil returns the core.File.KeptUntil of a link that replaces current, which may be nil.
func computeKeptUntil(tx *fsm.Transaction, keepAge time.Duration, current *core.File) (keptUntil core.Timestamp) {
	if keepAge > 0 {
		keptUntil = tx.Time().Add(keepAge)
	}
	if current != nil {
		keptUntil = max(keptUntil, current.KeptUntil)
	}
	return keptUntil
}

// checkNotKept refuses the delete of a kept file by retention, which alone sets core.Precondition.MaxLastUse.
func checkNotKept(tx *fsm.Transaction, file *core.File, precondition *core.Precondition) error {
	if precondition.MaxLastUse != 0 && file.KeptUntil > max(tx.EarliestTime(), 0) {
		return fmt.Errorf("%w: path is kept until %s", core.ErrPrecondition, file.KeptUntil.Time())
	}
	return nil
}
