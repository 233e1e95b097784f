package upload

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/platform/hedge"
	"github.com/wutong-build/dedupvol/internal/platform/peerhealth"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
	"github.com/wutong-build/dedupvol/internal/service/content/probe"
)

// An offer sends a small body to hosts that have a replica of its index shard. Each looks the content up there, and then
// verifies its blob or seals one. That is the lookup and the probe or the seal in one round trip, without a leader. See
// journal/offers.md.

// offerTimeout bounds the wait for two sealed blobs.
const offerTimeout = hedge.StallDelay

var (
	offerMethod = rpc.NewMethod[putRequest, offerResponse]("content.Offer").RequireVersion(core.Version5)

	// errDeclined has a class that does not count against the host.
	errDeclined = fmt.Errorf("the host has declined the offer: %w", peerhealth.ErrNoSource)
)

// IsOfferRequest reports whether frame, an encoded call to a peer, offers a small body.
func IsOfferRequest(frame []byte) bool { return offerMethod.DecodeRequest(frame) != nil }

// IsInMemory reports whether the body is small, and can be offered.
func (u *Upload) IsInMemory() bool { return u.memory != nil }

// Offerer sends and serves offers.
type Offerer struct {
	// LookUpLocally reads this node's index replica, and returns core.ErrContentMissing after a miss. The caller of
	// NewOfferer must set it before the node serves its peers.
	LookUpLocally func(context.Context, core.Fingerprint) (*Listing, error)

	uploader *Uploader
	prober   *probe.Prober
	taken    takenSet
}

// NewOfferer returns an Offerer and registers its handler.
func NewOfferer(uploader *Uploader, prober *probe.Prober) *Offerer {
	o := &Offerer{uploader: uploader, prober: prober}
	offerMethod.Handle(uploader.Endpoint, core.GuardHandler(uploader.Group, o.serveOffer))
	return o
}

// OfferResult has what the hosts have answered. The other fields matter only if Sealed has an Err.
type OfferResult struct {
	Sealed Sealed
	// Listing is the most recent hit, or nil.
	Listing *Listing
	// Verified has the replicas that their hosts have hashed. Listing may lack some.
	Verified []core.Location
	// HasRival means that a host has sealed the content for another save.
	HasRival bool
}

// offerRun collects the answers to one offer.
type offerRun struct {
	mu          sync.Mutex
	result      OfferResult
	sealedCount int
	isDeclined  bool
}

// Offer sends the small body of upload to nodes. If two of them seal it, the result is that of SealAll. Otherwise the blob
// that one may have sealed stays pending until it is removed.
func (o *Offerer) Offer(ctx context.Context, upload *Upload, nodes []core.NodeID) OfferResult {
	u, run := o.uploader, &offerRun{}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(offerTimeout, cancel)
	defer timer.Stop()
	memory, blobs := compressPack([]*Upload{upload})
	selectNode := u.Placer.NewWriteSelector(core.BlobSize{StoredBytes: int64(len(memory.Data)), IsSmall: true}, nodes, nil)
	selectedCount, delay, start := 0, u.sealLatency.GetDelay(), time.Now()
	shortenTimeout := sync.OnceFunc(func() { timer.Reset(delay + u.Peers.GetSiteRoundTrip()) })
	sealed := u.runSeal(ctx, hedge.Operation[[]sealedBlob]{
		DesiredCount: len(nodes), HedgesExtra: true, Delay: delay,
		SelectNode: func(active []core.NodeID) (core.NodeID, bool) {
			if selectedCount >= len(nodes) && !run.isContentNew() {
				return 0, false
			}
			node, ok := selectNode(active)
			if ok {
				selectedCount++
				memory.Retain() // here, because the attempt may start after the return
			}
			return node, ok
		},
		Attempt: func(ctx context.Context, node core.NodeID) ([]sealedBlob, error) {
			defer memory.Release()
			if !slices.Contains(nodes, node) {
				return u.putBlobs(ctx, node, blobs)
			}
			request := &putRequest{Blobs: blobs, ExpectedHost: u.Placer.GetRegisteredHost(node)}
			response, err := offerMethod.Call(ctx, u.Endpoint, node, request)
			if err != nil {
				return nil, blobrpc.ClassifyWriteError(err)
			}
			if err := u.Placer.CheckBootID(node, response.Put.BootID); err != nil {
				return nil, err
			}
			if run.recordAnswer(node, response); len(response.Put.IDs) == 0 {
				shortenTimeout()
				return nil, errDeclined
			}
			return u.listBlobs(&response.Put, node, request.ExpectedHost, len(blobs))
		},
	}, blobrpc.ProgressTimeout, func(*sealRun) { memory.Release() }).getResult(0, upload.fingerprint)
	if sealed.Err == nil {
		u.sealLatency.RecordSince(start)
	}
	run.mu.Lock()
	defer run.mu.Unlock()
	run.result.Sealed = sealed
	return run.result
}

func (r *offerRun) recordAnswer(node core.NodeID, response *offerResponse) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(response.Put.IDs) > 0 {
		r.sealedCount++
		return
	}
	r.isDeclined = r.isDeclined || response.IsTaken || response.Listing != nil
	r.result.HasRival = r.result.HasRival || response.IsTaken
	if response.VerifiedBlob != (core.BlobID{}) {
		r.result.Verified = append(r.result.Verified, core.Location{Node: node, Blob: response.VerifiedBlob})
	}
	if response.Listing != nil && response.Listing.isNewerThan(r.result.Listing) {
		r.result.Listing = response.Listing
	}
}

// isContentNew reports whether other hosts may replace those of the offer that fail or are late.
func (r *offerRun) isContentNew() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.sealedCount >= redundancy.MinReplicaCount || r.sealedCount > 0 && !r.isDeclined
}

// isNewerThan guesses the order of two states of an entry. other may be nil.
func (l *Listing) isNewerThan(other *Listing) bool {
	return other == nil || l.LinkEpoch > other.LinkEpoch ||
		l.LinkEpoch == other.LinkEpoch && len(l.Content.Replicas) > len(other.Content.Replicas)
}
