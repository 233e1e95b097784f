package volume

import (
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/service/content/upload"
	"github.com/wutong-build/dedupvol/internal/service/index"
)

// A save writes a third replica beside the two that it waits for. It is listed after the Commit, as the copy of a repair
// is. If that fails, the blob's node removes it, and the conversion of the entry makes another. See
// journal/third-replica.md.

// extraListing is a replica in progress, and the content that the Commit of its save has listed.
type extraListing struct {
	replica *upload.ExtraReplica
	listed  core.Content
}

// startExtraListings follows stepCommit. The small contents of saves share a call, and a large one delays no other.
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
			v.config.Content.Group.Go(func() { v.listExtraReplicas([]extraListing{listing}) })
		}
	}
	if len(small) > 0 {
		v.config.Content.Group.Go(func() { v.listExtraReplicas(small) })
	}
}

func (v *Volume) listExtraReplicas(listings []extraListing) {
	var changes []index.Relisting
	for _, listing := range listings {
		if added, epoch, isSealed := listing.replica.Wait(); isSealed {
			change := index.Relisting{Expected: listing.listed, Content: listing.listed, Epoch: epoch, IsFinal: true}
			change.Content.Replicas = append(slices.Clone(listing.listed.Replicas), added)
			changes = append(changes, change)
		}
	}
	for _, err := range v.index.RelistAll(v.config.Content.Group.Context(), changes) {
		if err == nil {
			coverage.Mark("save listed its third replica")
		}
	}
}
