package multiraft

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

func TestDeletedRowsAreCompacted(t *testing.T) {
	for name, test := range map[string]struct {
		deletedCount int
		needsScan    bool
	}{
		"after a scan has met them":   {5000, true},
		"after the loss of most rows": {7000, false},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 2, 2, func(c *testCluster) {
				c.memTableBytes = 32 << 20 // Without a flush, Pebble starts no compaction itself.
				c.restartNodes()
				applyToKeys := func(command fsm.Command[codec.Empty, counter], count int) {
					calls := make([]fsm.Call[codec.Empty, counter], count)
					for index := range calls {
						calls[index].Key = shard.Key(fmt.Sprintf("%05d", index))
					}
					command.CallBatch(c.Context(), c.router, calls)
					require.NoError(c, calls[0].Err)
				}
				countTombstones := func() (count int) {
					time.Sleep(5 * time.Second)
					require.NoError(c, c.findLeader("").Read(func(reader *fsm.Reader) {
						for row := range reader.Scan(fsm.Row{Table: counterTable}) {
							require.EqualValues(c, fmt.Sprintf("%05d", test.deletedCount), row.Key)
							break
						}
						count = reader.TombstoneCount
					}))
					return count
				}
				applyToKeys(incrementCommand, 12_000)
				applyToKeys(deleteCommand, test.deletedCount)
				require.Equal(c, test.needsScan, countTombstones() > 0)
				require.Zero(c, countTombstones())
			})
		})
	}
}
