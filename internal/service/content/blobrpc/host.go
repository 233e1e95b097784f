// Package blobrpc holds what all parts of the content service share: the local node, its streams and timeouts,
// and the calls that concern a whole blob.
package blobrpc

import (
	"log/slog"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/pacing"
	"github.com/wutong-build/dedupvol/internal/platform/peerhealth"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/content/placement"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

const (
	// ProgressTimeout ends a call, or a transfer in which no block arrives.
	ProgressTimeout = 10 * time.Second
	// IdleTimeout is the silence after which a host drops the upload or the pin of a peer.
	IdleTimeout = 30 * time.Second
	// KeepaliveInterval is how often a live peer sends a frame.
	KeepaliveInterval = 5 * time.Second
)

// Host is this node as every part of the content service sees it: its disk, and its view of its peers.
type Host struct {
	Self core.NodeID
	// Name is the host that this process was started with, which members may not show yet.
	Name string
	// BootID is that of the running kernel, which members may not show yet either.
	BootID string
	Store  *blob.Store
	// Group has a member for each use of store.
	Group    *core.Group
	Endpoint *rpc.Endpoint
	Members  core.Membership
	Peers    *peerhealth.Tracker
	Placer   *placement.Placer
	Pacers   pacing.Pacers
	Logger   *slog.Logger
	// GetIndexGeneration, if not nil, returns the newest known generation of the index shard of a content.
	GetIndexGeneration func(core.Fingerprint) uint64
	pinCounts          *RepeatCounter[blob.Key]
}

// NewHost returns a host and registers its handlers on endpoint.
func NewHost(
	name string, store *blob.Store, endpoint *rpc.Endpoint, members core.Membership, logger *slog.Logger,
) *Host {
	h := &Host{
		Self: endpoint.Self(), Name: name, Store: store, Group: core.NewGroup(),
		Endpoint: endpoint, Members: members, Logger: logger, pinCounts: NewRepeatCounter[blob.Key](),
	}
	h.Peers = peerhealth.NewTracker(h.Self, members, endpoint.Silence().IsSilent)
	h.Peers.GetSiteRoundTrip = endpoint.Silence().GetSiteRoundTrip
	h.Placer = placement.New(h.Self, members, h.Peers)
	congestion := pacing.NewCongestionControl(h.Self, h.Group, h.syncNode)
	h.Pacers = pacing.NewPacers(congestion, store.BlockSize(), store.HasDisks())
	deleteMethod.Handle(endpoint, core.GuardHandler(h.Group, h.serveDelete))
	storedSizeMethod.Handle(endpoint, core.GuardHandler(h.Group, h.serveStoredSize))
	positionsMethod.Handle(endpoint, core.GuardHandler(h.Group, h.servePositions))
	prefetchMethod.Handle(endpoint, core.GuardHandler(h.Group, h.servePrefetch))
	return h
}

// IsSmall reports whether the replicas of content with size bytes are small blobs.
func (h *Host) IsSmall(size int64) bool { return size <= int64(h.Store.SmallLimit()) }

// IsOnDisks predicts where the fragments of ContentSize bytes are, also for a read without a pin. It assumes
// that the other hosts are equipped like this one.
func (h *Host) IsOnDisks(contentSize int64) bool {
	return h.Store.HasDisks() && !h.IsSmall(contentSize)
}

// GetDiskPriority returns the priority of a read, which is in the background if no client waits for it.
func GetDiskPriority(isBackground bool) disk.Priority {
	if isBackground {
		return disk.Background
	}
	return disk.Foreground
}

// MaxCallFraction is BlockSize divided by the largest content that is always read by a call. Larger content
// can be redirected, and normally uses one stream per block, which delays no other traffic.
const MaxCallFraction = 16
