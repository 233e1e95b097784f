package fence

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

func TestOnlyALoggedAbsenceFencesDelayedCommands(t *testing.T) {
	makeRow := func(key shard.Key, id [16]byte) fsm.Row {
		return fsm.Row{Table: 1 | fsm.WithID, Key: key, ID: id}
	}
	machine, resolver := &fsm.Machine{Kind: shard.Index}, NewResolver(shard.Index, 1, 2)
	resolver.Handle(machine, func(reader *fsm.Reader, key shard.Key, id [16]byte) bool {
		return reader.Has(makeRow(key, id))
	})
	addCommand := fsm.NewCommand[core.RefID, codec.Empty](shard.Index, 3)
	addCommand.Handle(machine, func(tx *fsm.Transaction, key shard.Key, id *core.RefID) (codec.Empty, error) {
		tx.Set(makeRow(key, *id), &codec.Empty{})
		return codec.Empty{}, nil
	})
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer db.Close()
	standalone := fsm.NewStandalone(db, machine)
	addItem := func(id byte, epoch core.Epoch) error {
		header := fsm.Header{Key: "key", ID: core.NewID[core.CommandID](), Epoch: epoch}
		_, err := addCommand.CallStandalone(standalone, header, &core.RefID{id})
		return err
	}
	isPresent := func(call func(*fsm.Standalone, fsm.Header, *question) (answer, error), id byte) bool {
		answered, err := call(standalone, fsm.Header{Key: "key"}, &question{ID: [16]byte{id}, Epoch: 5})
		require.NoError(t, err)
		return answered.IsPresent
	}

	require.False(t, isPresent(resolver.query.CallStandalone, 1))
	require.NoError(t, addItem(1, 5), "a query must not raise the floor")
	require.True(t, isPresent(resolver.command.CallStandalone, 1))
	require.NoError(t, addItem(2, 5), "a present item must not raise the floor")
	require.False(t, isPresent(resolver.command.CallStandalone, 3))
	require.ErrorIs(t, addItem(3, 5), core.ErrFenced)
	require.NoError(t, addItem(4, 6))
}
