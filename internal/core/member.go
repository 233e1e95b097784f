package core

import (
	"iter"
)

//msgp:vartuple Member

// Liveness is the control shard's view of whether a node runs. It never affects safety.
type Liveness uint8

// The values of Liveness.
const (
	Alive   Liveness = iota
	Suspect          // missed several heartbeats: avoid it, but replace nothing
	Dead             // silent for the dead timeout: replace its replicas
)

func (l Liveness) String() string { return [...]string{"alive", "suspect", "dead"}[l] }

// Role is what the operator intends for a node.
type Role uint8

// The values of Role.
const (
	Active   Role = iota
	Draining      // serves its replicas while they move away, and takes no new ones
	Removed       // holds nothing that is needed, or was declared lost by the operator
	Retiring      // the operator's removal has begun: like Draining, but only Removed can follow
)

func (r Role) String() string { return [...]string{"active", "draining", "removed", "retiring"}[r] }

// Member is the control shard's record of one node.
type Member struct {
	ID NodeID
	// Address is the advertised host and port of the peer listener, or empty once a new node has taken it.
	Address string
	// Endpoint is the URL of the client listener.
	Endpoint string
	// Host is the failure domain: two replicas never share one.
	Host     string
	Zone     string
	Liveness Liveness
	Role     Role
	// CapacityBytes and FreeBytes are coarse, so that the record seldom changes.
	CapacityBytes int64
	FreeBytes     int64
	// BootID identifies the running kernel, which all containers of a machine share. It may be empty.
	BootID string
	// DefaultHost is the node's host name if the operator chose no Host. A Membership then reports
	// one Host for all such members with the same BootID.
	DefaultHost string
	// IsSlow means that the node's disk or network is much slower than those of its peers. It should lead
	// no shard and get no new blob.
	IsSlow bool
	// HasDisks means that the node keeps large blobs on hard disks, where each fragment of a read costs a seek.
	HasDisks bool
	// Space is as coarse as FreeBytes.
	Space Space
	// RepairDeferredUntil is set while a dead node may still return in time to spare a repair, and MaintenanceUntil while
	// an operator's announcement holds. The control leader clears both, so only their presence matters elsewhere.
	RepairDeferredUntil, MaintenanceUntil Timestamp
	// SiteLabel is the node's --site. It is empty in version 4.
	SiteLabel string
	// Site is the data center that placement assumes. A Membership derives it from the labels, for all members or for none.
	Site string `msg:"-"`
}

// AcceptsReplicas reports whether new blobs and shard replicas may be placed on m.
func (m *Member) AcceptsReplicas() bool { return m.Role == Active && m.Liveness == Alive }

// NeedsReplacement reports whether the replicas on m must be recreated elsewhere.
func (m *Member) NeedsReplacement() bool { return m.Role != Active || m.Liveness == Dead }

// IsAwaited reports whether m is dead, and the repair of its content may wait unless that is endangered.
func (m *Member) IsAwaited() bool {
	hasDeadline := m.RepairDeferredUntil != 0 || m.MaintenanceUntil != 0
	return hasDeadline && m.Liveness == Dead && m.Role == Active && !m.IsDisplaced()
}

// IsDisplaced reports whether a new node has taken the address of m. The disk of m may have been
// emptied, or be intact elsewhere, so m is dead but not removed.
func (m *Member) IsDisplaced() bool { return m.Address == "" && m.Role != Removed }

// CountHosts returns the number of distinct hosts of the members that match, and stops at limit.
func CountHosts(members iter.Seq[Member], limit int, matches func(Member) bool) int {
	hosts := map[string]bool{}
	for member := range members {
		if len(hosts) == limit {
			break
		}
		if matches(member) {
			hosts[member.Host] = true
		}
	}
	return len(hosts)
}

// Membership is a node's cached, possibly stale view of the cluster. No method blocks.
type Membership interface {
	// GetMember returns the record of a node, which may be a removed one.
	GetMember(id NodeID) (Member, bool)
	// ListMembers returns all records in ID order, and a channel that is closed when they change.
	// The caller must not modify the slice.
	ListMembers() ([]Member, <-chan struct{})
}
