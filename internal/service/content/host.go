package content

import (
	"context"
	"fmt"
	"io"
	"log/slog"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// host is this node as every part of a Service sees it: its disk, and its view of its peers.
type host struct {
	self      core.NodeID
	name      string // Config.Host
	store     *blob.Store
	group     *core.Group // has a member for each use of store
	endpoint  *rpc.Endpoint
	peers     *peerTable
	placement *placement
	pacers    pacers
	logger    *slog.Logger

	cellStreams cellStreamPool
}

func newHost(config Config) *host {
	self, peers := config.Endpoint.Self(), &peerTable{states: map[core.NodeID]peerState{}}
	h := &host{
		self:     self,
		name:     config.Host,
		store:    config.Store,
		group:    core.NewGroup(),
		endpoint: config.Endpoint,
		peers:    peers,
		placement: &placement{
			self: self, members: config.Members, peers: peers, isSilent: config.Endpoint.Silence().IsSilent,
		},
		logger: config.Logger,

		cellStreams: cellStreamPool{idle: map[core.NodeID][]*cellStream{}},
	}
	h.pacers = newPacers(newCongestionControl(self, h.group, h.syncNode), config.Store.BlockSize())
	return h
}

// checkName refuses a write whose sender has placed it by an outdated membership. If this node's disk
// has moved, the other replica may be on the same machine.
func (h *host) checkName(expected string) error {
	if expected != h.name {
		return fmt.Errorf("%w: node %s runs on host %q, expected %q", core.ErrUnavailable, h.self, h.name, expected)
	}
	return nil
}

func (h *host) isSmall(size int64) bool { return size <= int64(h.store.SmallLimit()) }

func (h *host) getLayout(request *blockRequest) blob.Layout {
	return h.store.GetLayout(request.Key.Fingerprint, request.Size)
}

func (h *host) readLocalBlock(ctx context.Context, request *blockRequest) (*buffer, error) {
	if !h.group.Enter() {
		return nil, core.ErrStopped
	}
	defer h.group.Leave()
	reader, err := h.store.OpenReader(request.Key)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	if err := reader.PrefetchBlock(ctx, request.Index, getDiskPriority(request.IsBackground)); err != nil {
		return nil, err
	}
	readBlock := reader.ReadUnverifiedBlock
	if request.Verify {
		readBlock = reader.ReadBlock
	}
	block := newBuffer(reader.Layout().GetDataSize(0))
	if block.data, err = readBlock(request.Index, block.data); err != nil {
		return nil, err
	}
	return block, nil
}

func (h *host) closeUnsealed(upload io.Closer) {
	if err := upload.Close(); err != nil {
		h.logger.Warn("unsealed upload was not removed", "error", err)
	}
}

// vetoSeal passes on the result of a seal, unless the removal of this node has begun. The check follows
// the seal, so a blob that passes has an epoch from before the node knew, which the removal waits for.
func (h *host) vetoSeal(epoch core.Epoch, err error) (core.Epoch, error) {
	member, _ := h.placement.members.GetMember(h.self)
	if err == nil && (member.Role == core.Retiring || member.Role == core.Removed) {
		return 0, fmt.Errorf("%w: node %s is being removed", core.ErrUnavailable, h.self)
	}
	return epoch, err
}
