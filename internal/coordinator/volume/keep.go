package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// keepBatchLength bounds the memory of one call of KeepAll, apart from its result.
const keepBatchLength = 8192

// KeepOutcome describes the file at a path of KeepAll. Err is core.ErrNotFound for an absent path.
type KeepOutcome struct {
	// Fingerprint and Size are those of the root node if IsTree is set.
	Fingerprint core.Fingerprint
	Size        int64
	IsTree      bool
	Err         error
}

// KeepAll reports which of the user's paths exist, each linearizably. No retention rule deletes those for
// core.Policy.GetKeepReportedAge of their rule, from the start of the call. It takes one query for each shard, and a
// command only for the links that are not kept so long already. It reads no content, and requires core.Version5.
func (v *Volume) KeepAll(ctx context.Context, paths []core.Path) []KeepOutcome {
	outcomes := make([]KeepOutcome, len(paths))
	start := 0
	for batch := range slices.Chunk(paths, keepBatchLength) {
		v.keepBatch(ctx, batch, outcomes[start:])
		start += len(batch)
	}
	return outcomes
}

func (v *Volume) keepBatch(ctx context.Context, paths []core.Path, outcomes []KeepOutcome) {
	queries, queried := make([]namespace.PresenceCall, 0, len(paths)), make([]*KeepOutcome, 0, len(paths))
	for index, path := range paths {
		if outcomes[index].Err = validateUserPath(path); outcomes[index].Err == nil {
			queries, queried = append(queries, namespace.PresenceCall{}), append(queried, &outcomes[index])
			queries[len(queries)-1].Key = shard.Key(path)
		}
	}
	v.namespace.ReadPresence(ctx, queries)

	policies, absence := v.config.ListPolicies(), cmp.Or(v.checkPeers(), core.ErrNotFound)
	var commands []namespace.KeepCall
	var extended []*KeepOutcome
	for index := range queries {
		query := &queries[index]
		if *queried[index] = newKeepOutcome(&query.Response, query.Err, absence); queried[index].Err != nil {
			continue
		}
		if rule := policies.FindRetention(core.Path(query.Key)); !isKeptLongEnough(&query.Response, query.Clock, rule) {
			request := namespace.KeepRequest{Age: computeKeepAge(rule)}
			commands, extended = append(commands, namespace.KeepCall{Request: request}), append(extended, queried[index])
			commands[len(commands)-1].Key = query.Key
		}
	}
	if len(commands) == 0 {
		return
	}
	v.namespace.KeepLinks(ctx, commands)
	for index := range commands {
		command := &commands[index]
		if errors.Is(command.Err, core.ErrOutcomeUnknown) { // The command changes nothing that a client sees.
			command.Err = fmt.Errorf("%w: keep %q: %s", core.ErrUnavailable, command.Key, command.Err.Error())
		}
		*extended[index] = newKeepOutcome(&command.Response, command.Err, absence)
	}
}

func validateUserPath(path core.Path) error {
	if path.IsHidden() {
		return fmt.Errorf("%w: path %.80q is hidden", core.ErrInvalidPath, path)
	}
	return path.Validate()
}

func newKeepOutcome(link *namespace.Presence, err, absence error) KeepOutcome {
	if err != nil || !link.Exists {
		return KeepOutcome{Err: cmp.Or(err, absence)}
	}
	return KeepOutcome{Fingerprint: link.Fingerprint, Size: link.Size, IsTree: link.IsTree}
}

// isKeptLongEnough judges link by the clock of its shard. Under a rule that counts reads, the check is one.
func isKeptLongEnough(link *namespace.Presence, clock *core.ShardClock, rule *core.Policy) bool {
	return rule.IsKeptLongEnough(link.KeptUntil, clock) &&
		(rule == nil || !rule.NeedsReadRecord(&core.File{LastRead: link.LastUse, KeptUntil: link.KeptUntil, Clock: clock}))
}

// computeKeepAge adds a third to the age that rule states. The checks within that third write nothing.
func computeKeepAge(rule *core.Policy) time.Duration {
	age := rule.GetKeepReportedAge()
	return age + age/3
}

// findKeepAge returns the namespace.LinkCall.KeepAge of a save at target.
func (v *Volume) findKeepAge(target *Target) time.Duration {
	if !target.IsKept || !v.config.Router.Endpoint().Versions().IsActive(core.Version5) {
		return 0
	}
	return computeKeepAge(v.config.ListPolicies().FindRetention(target.Path))
}
