package upload

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/platform/hedge"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
)

const (
	// pullBytesPerSecond estimates how fast a host decodes a replica from fragments.
	pullBytesPerSecond = 100 << 20
	// fallbackDelay is the least wait for a reachable host without which the save needs replicas. Those triple its writes,
	// so a shorter one would deepen an overload of the disks.
	fallbackDelay = 4 * time.Second
)

// estimatePullDuration returns the time after which a replica that is decoded from fragments counts as late.
func estimatePullDuration(size int64) time.Duration {
	return fallbackDelay + time.Duration(size/(pullBytesPerSecond/1000))*time.Millisecond
}

// sealCoded returns the fragments if a save may be acknowledged with them, if necessary after a rebuild. Otherwise it
// returns replicas, which their hosts decode from the sealed fragments.
func (u *Upload) sealCoded(ctx context.Context) Sealed {
	if err := u.coded.finishStream(ctx); err != nil {
		return newSealFailure(u.fingerprint, err)
	}
	u.shrinkCodingMemory(int64(len(u.coded.fragments)) * blobrpc.StreamCost)
	content := core.Content{Fingerprint: u.fingerprint, Size: u.size}
	sealed, isSufficient := u.coded.sealFragments(ctx, content)
	if sealed.Err != nil {
		return newSealFailure(u.fingerprint, sealed.Err)
	}
	if isSufficient && !u.requiresReplicas {
		return sealed
	}
	coverage.Mark("coded upload needed a rebuild or replicas")
	if !u.requiresReplicas {
		if completed, isComplete := u.coded.rebuildPlaceholders(ctx, content, sealed); isComplete {
			return completed
		}
	}
	coded := u.coded
	u.coded = nil
	run := u.sealSessions(ctx, sealed.Encoding)
	go func() { // The sessions pin the fragments, from which the third replica may still be decoded.
		<-run.ended
		coded.close()
	}()
	return u.getReplicas(run)
}

// sealFragments seals the fragments under new IDs, and gives a placeholder to each that fails or is late. It fails unless
// the sealed ones yield the content.
func (s *codedStream) sealFragments(ctx context.Context, content core.Content) (_ Sealed, isSufficient bool) {
	live, scheme := s.listLiveFragments(), s.layout.Scheme
	nodes := batching.Map(live, func(f *fragmentUpload) core.NodeID { return f.node })
	errs := s.uploader.callHosts(ctx, nodes, func(ctx context.Context, index int) error {
		return live[index].sealBlob(ctx, content, s.layout)
	}, func(succeeded []core.NodeID) (time.Duration, bool) {
		switch {
		case len(succeeded) < scheme.DataCount:
			return 0, false
		case s.canAcknowledge(succeeded) || !s.canAcknowledge(nodes):
			return hedge.MaxDelay, true
		}
		return estimatePullDuration(content.Size), true
	})
	encoding := &core.Encoding{ID: s.layout.ID, Scheme: scheme, StoredSize: s.layout.StoredSize, Format: s.layout.Format}
	encoding.Fragments = batching.Map(s.fragments, func(f *fragmentUpload) core.Location { return core.NewPlaceholder(f.node) })
	sealed := Sealed{Encoding: encoding, Epoch: math.MaxUint64}
	var hostNames []string
	for index, fragment := range live {
		if errs[index] == nil {
			encoding.Fragments[fragment.fragment] = core.Location{Node: fragment.node, Blob: fragment.key.ID}
			sealed.Blobs, sealed.Epoch = append(sealed.Blobs, encoding.Fragments[fragment.fragment]), min(sealed.Epoch, fragment.epoch)
			hostNames = append(hostNames, fragment.session.hostName)
		}
	}
	if len(sealed.Blobs) < scheme.DataCount {
		return Sealed{Err: s.describeFailures()}, false
	}
	return sealed, s.canAcknowledgeHosts(core.ListNodes(sealed.Blobs), hostNames)
}

// canAcknowledgeHosts also checks the names that the hosts of nodes have confirmed, which the membership may no longer show.
func (s *codedStream) canAcknowledgeHosts(nodes []core.NodeID, hostNames []string) bool {
	slices.Sort(hostNames)
	return len(slices.Compact(hostNames)) == len(nodes) && s.canAcknowledge(nodes)
}
