package namespace

import (
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// This file declares what the package stores or sends for the policies and the usage of prefixes.

//go:generate go tool msgp -file policy_format.go -o policy_gen.go -io=false -tests=false -unexported
//msgp:vartuple protectionSet TrashedFile Usage Child usageRequest usageResponse trashRequest trashResponse
//msgp:vartuple shardSetting retireRequest trashCounter

const (
	// trashTable maps the path and ref ID of each trashed link to a TrashedFile.
	trashTable = 10 | fsm.WithID
	// trashExpiryTable has an empty row for each of trashTable, partitioned as expiryTable is.
	trashExpiryTable = 11 | fsm.Partitioned | fsm.WithID
	// trashCounterTable maps a path that has rows in trashTable to a trashCounter.
	trashCounterTable fsm.Table = 12
)

var (
	// protectCommand returns the end of the shard.
	protectCommand    = fsm.NewCommand[protectionSet, shard.Key](shard.Namespace, 40)
	recordReadCommand = fsm.NewCommand[codec.Empty, codec.Empty](shard.Namespace, 41).FollowStripes()
	retireCommand     = fsm.NewCommand[retireRequest, shard.Key](shard.Namespace, 39)

	purgeCommand     = fsm.NewCommand[core.RefID, codec.Empty](shard.Namespace, 42).FollowStripes()
	findTrashedQuery = fsm.NewQuery[core.RefID, Resolution](shard.Namespace, 43).FollowStripes()
	listTrashQuery   = fsm.NewQuery[trashRequest, trashResponse](shard.Namespace, 44)
	resolveRefQuery  = fsm.NewQuery[core.RefID, Resolution](shard.Namespace, 45).FollowStripes()

	totalQuery      = fsm.NewQuery[usageRequest, usageResponse](shard.Namespace, 46)
	staleTotalQuery = fsm.NewQuery[usageRequest, usageResponse](shard.Namespace, 47).AllowStale()
	childrenQuery   = fsm.NewQuery[usageRequest, usageResponse](shard.Namespace, 48)
	// Only the nodes of core.Version4 send newestQuery and oldestQuery.
	newestQuery = fsm.NewQuery[usageRequest, usageResponse](shard.Namespace, 49)
	oldestQuery = fsm.NewQuery[usageRequest, usageResponse](shard.Namespace, 55)
)

// shardSetting is the setting of a shard. It begins with the fields of protectionSet.
type shardSetting struct {
	Version  core.PolicyVersion
	Policies core.Policies
	// RetiredNodes are those on which no further link may have sealed a blob.
	RetiredNodes []core.NodeID
}

type retireRequest struct {
	Nodes []core.NodeID
}

// protectionSet holds all policies of the cluster that protect a prefix.
type protectionSet struct {
	Version  core.PolicyVersion
	Policies core.Policies
}

// TrashedFile is a link that was deleted or overwritten, and that keeps its ref until Expires.
type TrashedFile struct {
	File    core.File
	Deleted core.Timestamp
	Expires core.Timestamp
	// Sequence orders the versions of one path, which clocks cannot. It is zero in the rows of disk format 2.
	Sequence uint64
}

// trashCounter counts the trashed links of a path that have a TrashedFile.Sequence.
type trashCounter struct {
	LastSequence uint64
	LinkCount    int
}

// trashRequest lists from the row with the operation's key and FirstRef, up to the key End.
type trashRequest struct {
	FirstRef core.RefID
	End      shard.Key
	// PageDivisor, if nonzero, divides the limits of the response. Only the queries of stripes have it.
	PageDivisor int
}

type trashResponse struct {
	Files []TrashedFile
	// NextPath and NextRef name the first row that the response does not cover.
	NextPath core.Path
	NextRef  core.RefID
}

// Usage is the size of a set of links. Images add bytes, but no files.
type Usage struct {
	FileCount    int64
	LogicalBytes int64
	// TrashBytes is the logical size that the trashed links had.
	TrashBytes int64
	// UploadBytes is the size of the links with an upload mark. A Child has none.
	UploadBytes int64
}

// Child is a directory directly under a prefix.
type Child struct {
	Path  core.Path
	Usage Usage
	// Modified belongs to newestQuery and oldestQuery.
	Modified core.Timestamp
}

// usageRequest covers the keys from the operation's up to End, which all have Prefix.
type usageRequest struct {
	End    shard.Key
	Prefix core.Path
	// Limit bounds the children.
	Limit int
	// MaxModified belongs to newestQuery.
	MaxModified core.Timestamp
}

type usageResponse struct {
	Total    Usage
	Children []Child
	ShardEnd shard.Key
}
