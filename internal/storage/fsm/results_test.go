package fsm

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

func TestPruneRemovesTheShardsResultsFromItsStartToItsFloor(t *testing.T) {
	epochs := []uint64{3, 100, 101, 104, 105, 200}
	for name, testCase := range map[string]struct {
		prune    PruneRequest
		expected []uint64
	}{
		"few partitions":            {PruneRequest{ResultStart: 100, ResultFloor: 105}, []uint64{3, 105, 200}},
		"many partitions":           {PruneRequest{ResultStart: 100, ResultFloor: 200}, []uint64{3, 200}},
		"no start, as in version 4": {PruneRequest{ResultFloor: 105}, []uint64{105, 200}},
		"start above the floor":     {PruneRequest{ResultStart: 104, ResultFloor: 101}, epochs},
	} {
		t.Run(name, func(t *testing.T) {
			f := newTableFixture(t)
			encodeKey := func(key shard.Key, epoch uint64) []byte {
				row := makeResultRow(key, core.CommandID{1}, core.Epoch(epoch))
				return row.AppendKey(nil, shard.Namespace)
			}
			listEpochs := func(key shard.Key) (found []uint64) {
				for _, epoch := range epochs {
					if _, closer, err := f.db.Get(encodeKey(key, epoch)); err == nil {
						require.NoError(t, closer.Close())
						found = append(found, epoch)
					}
				}
				return found
			}
			for _, key := range []shard.Key{"b", "d", "w"} {
				for _, epoch := range epochs {
					require.NoError(t, f.db.Set(encodeKey(key, epoch), nil, pebble.NoSync))
				}
			}
			f.runCommand(func(tx *Transaction) {
				_, err := applyPrune(tx, "", &testCase.prune)
				require.NoError(t, err)
			})
			f.writeCheckpoint()
			require.Equal(t, testCase.expected, listEpochs("d"))
			require.Equal(t, epochs, listEpochs("b"), "results of the left neighbor")
			require.Equal(t, epochs, listEpochs("w"), "results of the right neighbor")
			require.Equal(t, testCase.expected[0], testCase.prune.FindFirstResult(f.newReader()), "start of the next pruning")
		})
	}
}
