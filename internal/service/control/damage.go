package control

import (
	"context"
	"strings"

	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

func formatDamageName(kind shard.Kind, key shard.Key) string {
	return "damage/" + kind.String() + "/" + string(key)
}

// SetDamage records whether the metadata of key is inconsistent. The record outlasts the leader whose
// audit found that, and follows the key through splits and merges.
func (s *Service) SetDamage(ctx context.Context, kind shard.Kind, key shard.Key, isDamaged bool) error {
	return submitCommand(ctx, s, putCommand, &record{Name: formatDamageName(kind, key), IsSet: isDamaged})
}

// ListDamage returns the keys of kind that SetDamage has recorded as damaged.
func (m *Mirror) ListDamage(kind shard.Kind) (keys []shard.Key) {
	prefix := formatDamageName(kind, "")
	for _, stored := range m.view.Load().history {
		if stored.IsSet && strings.HasPrefix(stored.Name, prefix) {
			keys = append(keys, shard.Key(stored.Name[len(prefix):]))
		}
	}
	return keys
}
