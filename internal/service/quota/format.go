// Package quota limits the logical bytes under a prefix, without a message on the path of a save.
//
// The bytes of unfinished uploads must fit beside the logical bytes. They do not count against other saves, because
// an upload's own completion is one, and an abandoned upload should not block a team.
//
// Each node learns the usage of all prefixes with a quota once per pollInterval, and adds its own saves to
// that. A quota can therefore be exceeded by what the other nodes have accepted since. The leader of the first
// namespace shard does the measuring, so that its cost does not grow with the number of nodes. The polls name the paths
// that have grown, so that it does not grow with the number of shards either.
package quota

import (
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

//go:generate go tool msgp -file format.go -o codec_gen.go -io=false -tests=false -unexported
//msgp:vartuple measurement pollRequest

var (
	// measureQuery is pollQuery with all prefixes exact, for core.Version4.
	measureQuery = fsm.NewQuery[codec.Empty, measurement](shard.Namespace, 50).AllowStale()
	pollQuery    = fsm.NewQuery[pollRequest, measurement](shard.Namespace, 51).AllowStale().RequireVersion(core.Version5)
)

// pollRequest names what must be measured after its arrival. For the other paths, an earlier measurement will do.
type pollRequest struct {
	ExactPrefixes, ChangedPaths []core.Path
}

type measurement struct {
	// BytesByPrefix omits a prefix of which a shard did not answer.
	BytesByPrefix       map[string]int64
	UploadBytesByPrefix map[string]int64
}
