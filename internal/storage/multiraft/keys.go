package multiraft

import (
	"encoding/binary"

	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// The first bytes of the keys that belong to one replica and are followed by its shard's ID.
const (
	hardStatePrefix = 'h'
	logPrefix       = 'l'
	tombstonePrefix = 't'
)

// incarnationPrefix is followed by a node's ID.
const incarnationPrefix = 'i'

// remnantPrefix is followed by a kind and a first key.
const remnantPrefix = 'r'

func makeLogKey(id shard.ID, index uint64) []byte {
	return binary.BigEndian.AppendUint64(fsm.MakeReplicaKey(logPrefix, id), index)
}
