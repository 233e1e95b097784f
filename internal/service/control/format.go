package control

import (
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/platform/load"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/platform/traffic"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// This file declares everything that the package stores or sends.

//msgp:vartuple record DirectoryEntry policyUpdate cursor changes memberList nodeList roleChange tokenIssue
//msgp:vartuple Identity syncRequest syncResponse Report Usage ReplicaReport Survey
//msgp:vartuple subtreeUpdate subtreeRequest addressHint SuspensionVersion restoreRequest

// departure is the reason why a member has the role core.Removed.
type departure uint8

const (
	// replaced means that the member was displaced, and that its replicas were replaced. It may return.
	replaced departure = iota + 1
	removedByOperator
	declaredLost
)

// record is one item of the control state. At most one pointer is set; a tombstone has none.
type record struct {
	Name    string
	Version uint64

	Member    *core.Member
	Departure departure
	Shard     *DirectoryEntry
	Token     *auth.Token
	Policy    *core.Policy
	// IsSet is the value of a boolean setting.
	IsSet bool
	// DomainChangeCount belongs to Member.
	DomainChangeCount uint64
	// RuleName is set in the tombstone of an OIDC rule, so that its removal can be repeated by name.
	RuleName string
	// NeverHadRule means that the prefix of Policy has never had a retention rule. Only core.Version4 sets and reads it.
	NeverHadRule bool
	// PreviousBootID is the boot ID that Member has last replaced by a registration of its own.
	PreviousBootID string
	Divergence     *Divergence
}

// DirectoryEntry is what the leader of a shard has published about it.
type DirectoryEntry struct {
	Descriptor shard.Descriptor
	Term       uint64
	Leader     core.NodeID
	// IsBusy means that the shard serves a significant request rate.
	IsBusy bool
}

// PolicyParts is a set of the parts of a core.Policy.
type PolicyParts uint8

type policyUpdate struct {
	Parts  PolicyParts
	Values core.Policy
}

// cursor is a position in the history of the control state.
type cursor struct {
	// Lineage grows with each forced recovery of the control shard, which may reuse versions.
	Lineage uint64
	Version uint64
}

// SuspensionVersion is the cursor of the record that suspends or resumes reclamation.
type SuspensionVersion struct {
	Lineage uint64
	Version uint64
}

// changes lists the records after some cursor in version order, or all records if that cursor has
// an older lineage.
type changes struct {
	Lineage uint64
	Records []record
	HasMore bool
}

// restoreRequest copies one page of a mirror to the control shard.
type restoreRequest struct {
	Page    changes
	IsFirst bool
}

type memberList struct {
	Members []core.Member
}

type nodeList struct {
	Nodes []core.NodeID
}

type roleChange struct {
	Node core.NodeID
	Role core.Role
	// MergesDefaultHosts is always set for the release of core.Version4, which alone reads it.
	MergesDefaultHosts bool
}

type tokenIssue struct {
	CreatorID string
	Token     auth.Token
}

// Identity names the node that listens at an address.
type Identity struct {
	Node core.NodeID
	// Cluster is zero until the node has joined.
	Cluster core.ClusterID
	Address string
	// Version is the node's active version, or zero from an earlier release.
	Version core.ClusterVersion
}

// addressHint is the peer address that a process has given for itself.
type addressHint struct {
	Process rpc.Process
	Address string
}

type syncRequest struct {
	Sender core.Member
	Cursor cursor
	// Report is set in a heartbeat.
	Report *Report
	// MaxWait is how long the receiver may wait for a change before it responds.
	MaxWait time.Duration
	Subtree subtreeUpdate
	// Leader is the control leader that the sender knows, or zero.
	Leader core.NodeID
	// IsForRelay means that the receiver need not lead the control shard.
	IsForRelay bool
	// Hints is empty in a heartbeat and in its response.
	Hints []addressHint
	// LostNodes is set in a call to a silent member, which may be in contact only with lost nodes.
	LostNodes []rpc.Loss
}

// subtreeUpdate holds the changes among the sender's descendants since its previous heartbeat.
type subtreeUpdate struct {
	Changed []*Report
	Removed []core.NodeID
	// IsComplete means that Changed covers all descendants.
	IsComplete bool
	// Checksum is the sum of the versions of all descendants' reports.
	Checksum uint64
}

// subtreeRequest asks for new reports of a node and of the descendants that answer within Timeout.
type subtreeRequest struct {
	Timeout time.Duration
}

type syncResponse struct {
	Responder Identity
	Changes   changes
	// HasUnrecordedLoss means that the responder, or its parent, is part of an unfinished forced recovery.
	HasUnrecordedLoss bool
	// Leader is the control leader that a heartbeat reaches through the responder, or zero.
	Leader core.NodeID
	// NeedsSubtree asks for a complete subtreeUpdate.
	NeedsSubtree bool
	Hints        []addressHint
}

// Report is a node's description of itself.
type Report struct {
	Node  core.NodeID
	Usage Usage
	// Traffic counts the client requests since the node started.
	Traffic            traffic.Counters
	Replicas           []ReplicaReport
	IsReclaimSuspended bool
	IsStopping         bool
	// Version is set in heartbeats. It is random when a process starts, and grows with each change.
	Version uint64
	// UnreachableNodes lists the live nodes that share a shard with this one, and do not answer it.
	UnreachableNodes []core.NodeID
	// Load is set from core.Version5, and never in a heartbeat.
	Load *load.Node
}

// Usage holds the totals of a node's blob store, and of the repairs that the node directs.
type Usage struct {
	ContentBytes  int64
	BlobCount     int64
	PendingCount  int64
	CorruptCount  int64
	CapacityBytes int64
	FreeBytes     int64

	RepairQueuedCount  int64
	RepairCopiedBytes  int64
	HasDegradedContent bool

	HasMisplacedContent bool
	HasLostContent      bool
	HasFailingRepairs   bool
	HasFailingCleanup   bool
	// ReclaimableBytes is the size of the content without refs in the index shards that the node leads.
	ReclaimableBytes int64
	// SavedBytes is what ContentBytes would grow by without compression.
	SavedBytes             int64
	CompressionQueuedCount int64

	Disks []disk.Status
	// DataFreePercent is the free share of the data directory alone.
	DataFreePercent int64
	// ContentHealth describes the content of those shards.
	ContentHealth redundancy.Health
	// MayLackBlobs means that listed blobs of the node may be missing or corrupt.
	MayLackBlobs bool
	// CertificateError says why clients refuse the node's TLS certificate, or is empty.
	CertificateError string
	// MoveQueuedCount is the number of blobs that have yet to move into an extent or to a disk.
	MoveQueuedCount int64
	// BinaryVersion is the node's core.GetVersion.
	BinaryVersion string
	// SecretIDs identifies the cluster secrets that the node accepts, the newest first.
	SecretIDs []string
	Space     core.Space
	// HasConfinedContent means that some content depends on one zone, and that no move of a blob can end that.
	// It is set from core.Version5.
	HasConfinedContent bool
	// EncodingBacklogSeconds is repair.Repairer.GetBacklogAge. It is set from core.Version5.
	EncodingBacklogSeconds int64
	// RepairDeferredCount is repair.Progress.DeferredCount, which is zero before core.Version5.
	RepairDeferredCount int64
	// OversizedRuleCount is eviction.Evictor.CountOversizedRules, which is zero before core.Version5.
	OversizedRuleCount int64
}

// ReplicaReport describes one shard replica.
type ReplicaReport struct {
	Shard        shard.ID
	AppliedIndex uint64
	Counters     shard.Counters
	IsLeader     bool
	IsRecovering bool
	AwaitedNodes []core.NodeID
	// Descriptor is set if it is newer than the one in the directory.
	Descriptor *shard.Descriptor
	IsFrozen   bool
}

// Survey holds a report of every member for which one is known.
type Survey struct {
	Reports []Report
	// Silent lists the members that did not answer. Their reports, if any, are old.
	Silent []core.NodeID
	// Outdated lists those of Silent that run a binary without the active version.
	Outdated []core.NodeID
}
