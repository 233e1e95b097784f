package index

import (
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// This file declares what the package stores or sends for trees. See docs/internals/trees.md.

//go:generate go tool msgp -file subtree_format.go -o subtree_gen.go -io=false -tests=false -unexported
//msgp:vartuple Subtree subtreeRefValue acquireSubtreeRequest listRegistration

const (
	// subtreeTable holds a Subtree.
	subtreeTable fsm.Table = 20
	// subtreeRefTable holds a subtreeRefValue for each ref ID.
	subtreeRefTable = 21 | fsm.WithID
	// unreferencedSubtreeTable lists the subtrees without refs, partitioned by Subtree.ReleaseEpoch.
	unreferencedSubtreeTable = 22 | fsm.Partitioned
	// dropTable holds the rows of Drops.
	dropTable = 23 | fsm.WithID
	// degradedTable lists the entries whose blobs have tolerated two failures, and no longer do.
	degradedTable fsm.Table = 24
)

var (
	acquireSubtreeCommand = fsm.NewCommand[acquireSubtreeRequest, codec.Empty](shard.Index, 100).
				RequireVersion(core.Version5)
	releaseSubtreeCommand = fsm.NewCommand[core.RefID, codec.Empty](shard.Index, 101).RequireVersion(core.Version5)
	reclaimSubtreeCommand = fsm.NewCommand[codec.Empty, codec.Empty](shard.Index, 102).RequireVersion(core.Version5)
	renewSubtreeCommand   = fsm.NewCommand[codec.Empty, Subtree](shard.Index, 103).RequireVersion(core.Version5)
	subtreeQuery          = fsm.NewQuery[codec.Empty, Subtree](shard.Index, 104).RequireVersion(core.Version5)
	subtreeRefQuery       = fsm.NewQuery[core.RefID, refValue](shard.Index, 105).RequireVersion(core.Version5)

	// These commands follow a forced recovery.
	restoreSubtreeRefCommand = fsm.NewCommand[acquireSubtreeRequest, codec.Empty](shard.Index, 108).
					RequireVersion(core.Version5)
	registerListCommand   = fsm.NewCommand[listRegistration, codec.Empty](shard.Index, 109).RequireVersion(core.Version5)
	unregisterListCommand = fsm.NewCommand[core.RefID, codec.Empty](shard.Index, 110).RequireVersion(core.Version5)

	// Drops holds the group of each child list that is no longer needed, by fingerprint and list ID, until it is dropped.
	Drops = fsm.NewOutbox[core.Path](shard.Index, dropTable)
)

// Subtree is the index's record of a tree's node together with all below it.
type Subtree struct {
	RefCount int64
	// ReleaseEpoch is also the epoch of a lookup's evidence, whatever RefCount is.
	ReleaseEpoch core.Epoch
	// Group and List name the registered child list. They are zero until there is one.
	Group core.Path
	List  core.RefID
	Mark  core.TreeMark
	// IsDamaged means that a forced recovery has removed the list, and none has replaced it.
	IsDamaged bool
}

type subtreeRefValue struct {
	Path  core.Path
	Epoch core.Epoch
	// IsRoot means that a link or a hold has the ref, and not a child list.
	IsRoot bool
}

type acquireSubtreeRequest struct {
	Ref    core.RefID
	Path   core.Path
	IsRoot bool
	// List, if nonzero, is a child list in the group Path whose own refs the index has acknowledged.
	List core.RefID
	Mark core.TreeMark
}

type listRegistration struct {
	Group core.Path
	List  core.RefID
}
