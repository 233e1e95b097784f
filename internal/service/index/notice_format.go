package index

import (
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

//go:generate go tool msgp -file notice_format.go -o notice_gen.go -io=false -tests=false -unexported
//msgp:vartuple notice noticeList

// noticeTable holds a notice for each ref ID, under the encodeNoticeKey of its content.
const noticeTable = 30 | fsm.WithID

// Both commands are idempotent, and need no ID.
var (
	addNoticeCommand    = fsm.NewCommand[notice, codec.Empty](shard.Index, 80).RequireVersion(core.Version5)
	removeNoticeCommand = fsm.NewCommand[core.RefID, codec.Empty](shard.Index, 81).RequireVersion(core.Version5)
	noticeQuery         = fsm.NewQuery[codec.Empty, noticeList](shard.Index, 82).RequireVersion(core.Version5)
)

// notice is a Commit that may not have applied yet.
type notice struct {
	Ref    core.RefID
	Epoch  core.Epoch
	Commit commitRequest
}

type noticeList struct {
	Notices []notice
}
