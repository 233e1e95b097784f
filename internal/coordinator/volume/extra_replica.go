package volume

import (
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/service/content/upload"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
)

// A save writes a third replica beside the two that it waits for. It is listed after the Commit, as the copy of a repair
// is. If that fails, the blob's node removes it, and the conversion of the entry makes another. See
// journal/third-replica.md.

// extraListing is a replica in progress, and the content that the Commit of its save has listed.
type extraListing struct {
	replica *upload.ExtraReplica
	listed  core.Content
}

// startExtraListings follows stepCommit. The small contents of saves share a call, which may wait for the shard's next
// log entry. A large one is listed at once, since its duplicates are hashed until then.
func (v *Volume) startExtraListings(saves []*save) {
	var small []extraListing
	for _, s := range saves {
		if s.extra == nil || s.commit.Outcome != index.Listed {
			continue
		}
		listing := extraListing{s.extra, s.entry.ToContent(s.claim.Fingerprint)}
		if s.extra = nil; v.config.Content.IsSmall(s.size) {
			small = append(small, listing)
		} else {
			v.config.Content.Group.Go(func() { v.listExtraReplicas([]extraListing{listing}, 0) })
		}
	}
	if len(small) > 0 {
		v.config.Content.Group.Go(func() { v.listExtraReplicas(small, v.config.Router.GetGatheringDelay()) })
	}
}

func (v *Volume) listExtraReplicas(listings []extraListing, maxDelay time.Duration) {
	var changes []index.Relisting
	for _, listing := range listings {
		if added, epoch, isSealed := listing.replica.Wait(); isSealed {
			change := index.Relisting{Expected: listing.listed, Content: listing.listed, Epoch: epoch, IsFinal: true}
			change.Content.Replicas = append(slices.Clone(listing.listed.Replicas), added)
			changes = append(changes, change)
		}
	}
	for _, err := range v.index.RelistAll(routing.WithMaxDelay(v.config.Content.Group.Context(), maxDelay), changes) {
		if err == nil {
			coverage.Mark("save listed its third replica")
		}
	}
}
