package multiraft

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// The log writer replaces a conflicting suffix with a shorter one, while the replica's goroutine reads it.
func TestUnappliedEntriesAreListedWhileTheLogIsShortened(t *testing.T) {
	const iterationCount = 100_000
	r := &replica{store: &Store{}, storage: raft.NewMemoryStorage()}
	entries := []*raftpb.Entry{{Index: new(uint64(1))}, {Index: new(uint64(2))}}
	require.NoError(t, r.appendDurableEntries(entries))
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() {
		for iteration := range iterationCount {
			assert.NoError(t, r.appendDurableEntries(entries[:1+iteration%2]))
		}
	})
	for range iterationCount {
		listed, err := r.listUnappliedEntries()
		require.NoError(t, err)
		require.Same(t, entries[0], listed[0])
	}
}
