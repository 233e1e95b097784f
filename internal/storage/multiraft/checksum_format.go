package multiraft

import (
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

//go:generate go tool msgp -file checksum_format.go -o checksum_gen.go -io=false -tests=false -unexported
//msgp:vartuple checksumRequest checksumMark checksumReply

var (
	prepareChecksumMethod = rpc.NewMethod[checksumRequest, codec.Empty]("shard.prepare-checksum").
				RequireVersion(core.Version5)
	pollChecksumMethod = rpc.NewMethod[checksumRequest, checksumReply]("shard.poll-checksum").
				RequireVersion(core.Version5)
)

func newChecksumCommand(kind shard.Kind) fsm.Command[checksumRequest, checksumMark] {
	return fsm.NewCommand[checksumRequest, checksumMark](kind, fsm.CodeChecksum).RequireVersion(core.Version5)
}

// checksumRequest identifies one comparison of the replicas of Shard.
type checksumRequest struct {
	Shard shard.ID
	ID    core.CommandID
}

// checksumMark describes the shard at the checksum command, whose entry follows Applied.
type checksumMark struct {
	Descriptor shard.Descriptor
	Applied    shard.Position
}

type checksumReply struct {
	// IsStarted means that the replica has applied the command. The fields after IsDone are zero until that is set.
	IsStarted bool
	IsDone    bool
	Applied   shard.Position
	Checksum  [32]byte
	RowCount  int64
}
