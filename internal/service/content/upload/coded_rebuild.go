package upload

import (
	"context"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
)

// maxRebuiltBlockCount keeps the rebuild in a save shorter than the two epochs for which a pending fragment is safe from the fence.
const maxRebuiltBlockCount = 1024

// RebuildFunc creates a verified, pending blob on each node of targets, for that fragment index of content.Encoding. It returns
// them with their lowest epoch.
type RebuildFunc func(
	ctx context.Context, content core.Content, targets map[int]core.NodeID,
) (map[int]core.Location, core.Epoch, error)

// rebuildPlaceholders has other hosts rebuild the fragments that sealed lacks, and reports whether the save may then be
// acknowledged. It tries once for each upload, so a save whose fragments were fenced meanwhile continues with replicas.
func (s *codedStream) rebuildPlaceholders(ctx context.Context, content core.Content, sealed Sealed) (_ Sealed, isSufficient bool) {
	u, encoding := s.uploader, *sealed.Encoding
	if s.hasRebuilt || content.Size > maxRebuiltBlockCount*int64(u.Store.BlockSize()) {
		return Sealed{}, false
	}
	s.hasRebuilt = true
	var missing []int
	var failed []core.NodeID
	var hostNames []string
	for index, location := range encoding.Fragments {
		if location.IsPlaceholder() {
			missing, failed = append(missing, index), append(failed, location.Node)
		} else {
			hostNames = append(hostNames, s.fragments[index].session.hostName)
		}
	}
	kept := core.ListNodes(sealed.Blobs)
	nodes, err := u.Placer.ChooseNodes(encoding.Scheme, core.BlobSize{StoredBytes: encoding.StoredSize}, kept, failed)
	if err != nil || len(nodes) == 0 || slices.ContainsFunc(nodes, u.isUnreachable) {
		return Sealed{}, false
	}
	targets := map[int]core.NodeID{}
	for itemIndex, node := range nodes {
		targets[missing[itemIndex]], hostNames = node, append(hostNames, u.Placer.GetRegisteredHost(node))
	}
	if nodes = slices.Concat(kept, nodes); !s.canAcknowledgeHosts(nodes, hostNames) {
		return Sealed{}, false
	}
	ctx, cancel := context.WithTimeout(ctx, estimatePullDuration(content.Size))
	defer cancel()
	content.Encoding = sealed.Encoding
	rebuilt, epoch, err := u.RebuildFragments(ctx, content, targets)
	if err != nil {
		u.Logger.Warn("upload continues with replicas after a failed rebuild", "error", err)
		return Sealed{}, false
	}
	encoding.Fragments = slices.Clone(encoding.Fragments)
	for _, index := range missing {
		encoding.Fragments[index] = rebuilt[index]
	}
	return Sealed{Encoding: &encoding, Blobs: encoding.Fragments, Epoch: min(sealed.Epoch, epoch)}, s.canAcknowledge(nodes)
}
