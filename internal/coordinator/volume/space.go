package volume

import (
	"context"
	"fmt"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

type auxiliaryKey struct{}

// MarkAuxiliary returns a context for saves that are steps of a delete or a read, and give a client no new file. They
// continue on a full cluster: they may use a low reserve, and their content need only be readable.
func MarkAuxiliary(ctx context.Context) context.Context {
	return context.WithValue(ctx, auxiliaryKey{}, true)
}

func isAuxiliary(ctx context.Context) bool { return ctx.Value(auxiliaryKey{}) != nil }

type trashRestoreKey struct{}

// MarkTrashRestore returns a context for saves whose links replace rows of the trash. They may use a low reserve, so
// that a mistaken delete can be undone on a full cluster.
func MarkTrashRestore(ctx context.Context) context.Context {
	return context.WithValue(ctx, trashRestoreKey{}, true)
}

// checkReserve returns core.ErrNoSpace if the link of target, or its ref to fingerprint, would use space that deletes
// need. A link that must replace a certain other one adds no row, and may be a step of a delete.
func (v *Volume) checkReserve(ctx context.Context, target *Target, fingerprint core.Fingerprint) error {
	if target.Precondition.Ref != (core.RefID{}) || isAuxiliary(ctx) || ctx.Value(trashRestoreKey{}) != nil {
		return nil
	}
	err := v.checkShardReserve(shard.Namespace, shard.Key(target.Path))
	if err != nil || fingerprint == core.EmptyFingerprint {
		return err
	}
	return v.checkShardReserve(shard.Index, index.EncodeKey(fingerprint))
}

// checkShardReserve fails if the quorum of the shard of key depends on a voter whose reserve is low. A minority of such
// voters refuses nothing, because a single full host must not stop the saves.
func (v *Volume) checkShardReserve(kind shard.Kind, key shard.Key) error {
	shards := v.config.Router.Map()
	descriptor, _ := shards.Lookup(kind, shards.LocateKey(kind, key))
	var fullHosts []string
	writableCount := 0
	for _, replica := range descriptor.Replicas {
		switch member, _ := v.config.Members.GetMember(replica.Node); {
		case replica.IsLearner || member.Liveness != core.Alive:
		case member.Space.IsReserveLow:
			fullHosts = append(fullHosts, member.Host)
		default:
			writableCount++
		}
	}
	if len(fullHosts) == 0 || writableCount > descriptor.CountVoters()/2 {
		return nil
	}
	return fmt.Errorf("%w: the hosts %q of %s shard %s have no space for metadata under --data",
		core.ErrNoSpace, fullHosts, kind, descriptor.ID)
}
