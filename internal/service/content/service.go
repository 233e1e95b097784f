// Package content assembles the data plane of a node from its subpackages: upload and download move the bytes
// of files, coding and fragment turn them into fragments and read those, probe confirms blobs, and placement
// chooses their hosts.
//
// None of them decides that a blob is live or dead. Every blob that they seal is pending, so one that a
// failed or hedged attempt leaves behind is removed by the resolver. Bytes are hashed by the node
// that receives them from a client, and verified by the node that consumes them.
package content

import (
	"context"
	"log/slog"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
	"github.com/wutong-build/dedupvol/internal/service/content/coding"
	"github.com/wutong-build/dedupvol/internal/service/content/download"
	"github.com/wutong-build/dedupvol/internal/service/content/fragment"
	"github.com/wutong-build/dedupvol/internal/service/content/placement"
	"github.com/wutong-build/dedupvol/internal/service/content/probe"
	"github.com/wutong-build/dedupvol/internal/service/content/upload"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// The types that callers of a Service receive.
type (
	// Upload is a hashed body whose bytes are held but not durable.
	Upload = upload.Upload
	// Sealed is the result of SealAll for one Upload.
	Sealed = upload.Sealed
	// SmallCopy is one content of ReplicateSmall.
	SmallCopy = upload.SmallCopy
	// FrameReader is the result of OpenFrames.
	FrameReader = download.FrameReader
	// BlockReader is the result of OpenBlocks.
	BlockReader = download.BlockReader
)

// Config holds the dependencies of a Service.
type Config struct {
	// Host is the host that this process was started with, which Members may not show yet.
	Host string
	// BootID is that of core.Member, which Members may not show yet either.
	BootID   string
	Store    *blob.Store
	Endpoint *rpc.Endpoint
	Members  core.Membership
	Logger   *slog.Logger
	// CacheBytes bounds the cache of verified blocks. Zero disables it.
	CacheBytes int64
	// DefersCompression stores large uploads raw, as format 1 did, for the store to compress later. That is
	// slower on a node with idle cores (journal/compression-timing.md), so only the simulation sets it,
	// which would otherwise not reach the background compression of blob files.
	DefersCompression bool
	// DefersCoding writes replicas in every save, for a conversion to code later. That costs about three times the CPU time
	// and the disk writes (journal/inline-coding.md), so only tests set it, to reach the conversion of large content.
	DefersCoding bool
}

// Service is the data plane of one node. It is safe for concurrent use.
type Service struct {
	*blobrpc.Host
	*placement.Placer
	*upload.Uploader
	*upload.Offerer
	*download.Downloader
	*coding.Coder
	*probe.Prober
	Fragments *fragment.Client
}

// New returns a Service and registers its handlers on config.Endpoint.
func New(config Config) *Service {
	local := blobrpc.NewHost(config.Host, config.Store, config.Endpoint, config.Members, config.Logger)
	local.BootID = config.BootID
	fragments := fragment.NewClient(local)
	downloads := download.New(local, fragments, config.CacheBytes)
	uploads := upload.New(local, downloads,
		upload.Options{DefersCompression: config.DefersCompression, DefersCoding: config.DefersCoding})
	coder := coding.New(local, fragments, downloads, uploads)
	uploads.RebuildFragments = coder.RebuildUrgently
	prober := probe.New(local)
	return &Service{
		Host:       local,
		Placer:     local.Placer,
		Uploader:   uploads,
		Downloader: downloads,
		Coder:      coder,
		Prober:     prober,
		Offerer:    upload.NewOfferer(uploads, prober),
		Fragments:  fragments,
	}
}

// WaitForPeerTransfers waits for those of the current transfers of other nodes that the stop of this one could fail,
// if their other hosts stopped next: uploads cannot replace a host before their end, and a deleted blob does not
// survive a restart.
func (s *Service) WaitForPeerTransfers(ctx context.Context) error {
	if err := s.WaitForReceivedUploads(ctx); err != nil {
		return err
	}
	return s.Store.WaitForDeletedBlobs(ctx)
}

// Close aborts all transfers. When it returns, the Service no longer uses Config.Store.
func (s *Service) Close() { s.Group.Close() }
