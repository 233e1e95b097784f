package namespace

import (
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// This file declares what the package stores or sends for trees. See docs/internals/trees.md.

//go:generate go tool msgp -file tree_format.go -o tree_gen.go -io=false -tests=false -unexported
//msgp:vartuple Target Lease Hold ChildList OwnRef Loan TreeAcquisition TreeRelease StagedItem
//msgp:vartuple stageRequest closeLeaseRequest holdRequest Holds HoldState UsedRef ListRefs refState listCount

// The key of every table is the hidden path of a group, except that the outboxes also have the paths of trees.
const (
	// leaseTable holds a Lease for each lease ID.
	leaseTable = 20 | fsm.WithID
	// leaseExpiryTable lists the leases, partitioned by Lease.Expires.
	leaseExpiryTable = 21 | fsm.Partitioned | fsm.WithID
	// holdTable holds a Hold for each ref ID.
	holdTable = 22 | fsm.WithID
	// listTable holds a ChildList for each list ID.
	listTable = 23 | fsm.WithID
	// newestListTable maps the first 16 bytes of a node's fingerprint to the ID of its newest list.
	newestListTable = 24 | fsm.WithID
	// treeAcquisitionTable and treeReleaseTable hold the rows of TreeAcquisitions and TreeReleases.
	treeAcquisitionTable = 25 | fsm.WithID
	treeReleaseTable     = 26 | fsm.WithID
	// listCountTable holds the number of a group's rows in listTable, as a listCount, unless that is zero.
	listCountTable fsm.Table = 27
)

var (
	openLeaseCommand  = fsm.NewCommand[stageRequest, codec.Empty](shard.Namespace, 100).RequireVersion(core.Version5)
	stageCommand      = fsm.NewCommand[stageRequest, codec.Empty](shard.Namespace, 101).RequireVersion(core.Version5)
	closeLeaseCommand = fsm.NewCommand[closeLeaseRequest, codec.Empty](shard.Namespace, 102).
				RequireVersion(core.Version5)
	dropListCommand = fsm.NewCommand[core.RefID, codec.Empty](shard.Namespace, 103).RequireVersion(core.Version5)
	holdQuery       = fsm.NewQuery[holdRequest, Holds](shard.Namespace, 104).RequireVersion(core.Version5)
	listRefsQuery   = fsm.NewQuery[core.RefID, ListRefs](shard.Namespace, 105).RequireVersion(core.Version5)
	treeRefQuery    = fsm.NewQuery[core.RefID, refState](shard.Namespace, 106).RequireVersion(core.Version5)

	// TreeAcquisitions holds the root refs of new holds and of new links of trees, until the index has them.
	TreeAcquisitions = fsm.NewOutbox[TreeAcquisition](shard.Namespace, treeAcquisitionTable)
	// TreeReleases holds the refs of removed holds, links of trees and lists, until the index has released them.
	TreeReleases = fsm.NewOutbox[TreeRelease](shard.Namespace, treeReleaseTable)
)

// Target is what a ref keeps: the bytes of a content, or a subtree.
type Target struct {
	Fingerprint core.Fingerprint
	IsSubtree   bool
	// Size is zero for a subtree. A forced recovery needs it to restore the entry of a content.
	Size int64
}

// Lease is a save or a read of a tree in progress.
type Lease struct {
	// Expires is the last epoch of the lease, so no wrong clock prolongs it. It is zero once the lease has ended, while
	// holds remain.
	Expires core.Epoch
	Owner   string
	// Path is the target of a save, and empty for a read.
	Path core.Path
	// Base, if not nil, is the link of a tree that the lease has held from its start.
	Base *core.File
	// Generation is that of the core.TreeMark of a save, which ends with it. It is zero for a read.
	Generation uint64
	// Epoch is the logged epoch of the start.
	Epoch core.Epoch
	// FileSize sums the held files, and LeafSize the StagedItem.LeafSize of the held nodes.
	FileSize, LeafSize int64
}

// Hold keeps Target until its lease ends.
type Hold struct {
	Target Target
	Mark   core.TreeMark
	// IsConfirmed means that hosts have sealed or confirmed all content of Target during the lease.
	IsConfirmed bool
}

// HoldState is what a lease has for one Target.
type HoldState struct {
	IsHeld, HasList, IsConfirmed bool
	Mark                         core.TreeMark
}

// Holds is a lease, and the state of some targets. Epoch is that of the evidence for them and for the base.
type Holds struct {
	Lease  Lease
	States []HoldState
	Epoch  core.Epoch
}

type listCount struct {
	Value int64
}

// ChildList has the refs of one node.
type ChildList struct {
	Node core.Fingerprint
	// Hold is the ID of the acquisition that delivers Refs, with Epoch.
	Hold  core.RefID
	Epoch core.Epoch
	Refs  []OwnRef
	Loans []Loan
	// IsDropped means that the list remains only as a lender.
	IsDropped bool
}

// OwnRef is a ref whose ID is derived from its list and position.
type OwnRef struct {
	Target Target
	// UseCount counts the lists that are not dropped. The release is queued when it reaches zero.
	UseCount int64
}

// Loan names the refs that a list uses of another in its group.
type Loan struct {
	Lender    core.RefID
	Positions []byte
}

// TreeAcquisition is what the index must learn of a root ref.
type TreeAcquisition struct {
	Target Target
	// Epoch is that of the command. It holds the watermark back.
	Epoch core.Epoch
	// List, if nonzero, is registered with the ref. The index must have acknowledged the list's own refs first.
	List core.RefID
	Mark core.TreeMark
}

// TreeRelease is what the index must learn of a removed ref. Epoch is at least that of every read of its row.
type TreeRelease struct {
	Target Target
	Epoch  core.Epoch
}

// StagedItem is a hold, and for a new node its child list.
type StagedItem struct {
	Hold Hold
	// LeafSize is the total size of a leaf with a List, and otherwise zero.
	LeafSize int64
	// List is zero, or the result of NewListID.
	List core.RefID
	// Children are distinct, and include the node's own bytes.
	Children []Target
	// ReplacedNodes are those of the base whose lists may lend refs.
	ReplacedNodes []core.Fingerprint
}

// UsedRef is a ref that a child list owns or borrows.
type UsedRef struct {
	ID     core.RefID
	Target Target
}

// ListRefs has the refs of a child list that is not dropped.
type ListRefs struct {
	Own, Borrowed []UsedRef
	// IsQueued means that the index may lack Own, and may not know of the list.
	IsQueued bool
}

type holdRequest struct {
	Lease   uint64
	Targets []Target
}

type refState struct {
	// IsAcquired means that a link, a hold or a list has the ref, and that its acquisition is no longer queued.
	IsAcquired bool
}

// stageRequest without Items only renews the lease.
type stageRequest struct {
	Lease    uint64
	Lifetime core.Epoch
	// Value is the new lease of openLeaseCommand. stageCommand sets only its Generation.
	Value Lease
	Items []StagedItem
	// MaxListCount refuses openLeaseCommand in a group with that many lists.
	MaxListCount int64
}

type closeLeaseRequest struct {
	Lease uint64
	// MaxExpires, if nonzero, spares a lease that was renewed beyond it.
	MaxExpires core.Epoch
}
