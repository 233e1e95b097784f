package trees

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/tree"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

// evidence shows that a content or a subtree exists until the watermark has passed epoch. The other fields are those of
// namespace.Hold.
type evidence struct {
	epoch       core.Epoch
	mark        core.TreeMark
	isConfirmed bool
}

// neutralEvidence changes no evidence that it is combined with.
var neutralEvidence = evidence{epoch: math.MaxUint64, mark: math.MaxUint64, isConfirmed: true}

// combine returns what holds for both.
func (e evidence) combine(other evidence) evidence {
	return evidence{min(e.epoch, other.epoch), min(e.mark, other.mark), e.isConfirmed && other.isConfirmed}
}

func newMemberEvidence(member *volume.MemberEvidence, generation uint64) evidence {
	return evidence{epoch: member.Epoch, mark: core.NewTreeMark(generation, member.HasMargin), isConfirmed: true}
}

func newSubtreeTarget(node tree.Fingerprint) namespace.Target {
	return namespace.Target{Fingerprint: core.Fingerprint(node), IsSubtree: true}
}

func newFileTarget(file tree.Content) namespace.Target {
	return namespace.Target{Fingerprint: core.Fingerprint(file.Fingerprint), Size: file.Size}
}

func getNodeContent(node *tree.Summary) tree.Content {
	return tree.Content{Fingerprint: node.Fingerprint, Size: node.NodeSize}
}

// findRegistered returns recent evidence for those of nodes that have a registered child list.
func (c *Coordinator) findRegistered(ctx context.Context, nodes []core.Fingerprint) (map[core.Fingerprint]evidence, error) {
	found := map[core.Fingerprint]evidence{}
	for _, request := range []func(context.Context, []core.Fingerprint) []index.SubtreeAnswer{
		c.index.LookupSubtrees, c.index.RenewSubtrees,
	} {
		var outdated []core.Fingerprint
		for position, answer := range request(ctx, nodes) {
			switch node, subtree := nodes[position], &answer.Subtree; {
			case errors.Is(answer.Err, core.ErrContentMissing):
				delete(found, node)
			case answer.Err != nil:
				return nil, refuseUnknown(answer.Err)
			default:
				found[node] = evidence{epoch: subtree.ReleaseEpoch, mark: subtree.Mark}
				if !c.config.Volume.IsRecent(ctx, subtree.ReleaseEpoch) {
					outdated = append(outdated, node)
				}
			}
		}
		nodes = outdated
	}
	return found, nil
}

// findLinkEpoch returns the epoch of evidence for the tree of link, which may be in the trash or gone. It returns
// core.ErrContentMissing if the tree has been reclaimed.
func (c *Coordinator) findLinkEpoch(ctx context.Context, link *core.File) (core.Epoch, error) {
	resolved, err := c.namespace.ResolveRefs(ctx, []core.Path{link.Path}, []core.RefID{link.Ref})
	if err != nil {
		return 0, err
	}
	epoch := resolved[0].TreeEpoch
	if c.config.Volume.IsRecent(ctx, epoch) {
		return epoch, nil
	}
	registered, err := c.findRegistered(ctx, []core.Fingerprint{link.Fingerprint})
	if root, exists := registered[link.Fingerprint]; exists || err != nil || resolved[0].File.Tree != nil {
		return max(epoch, root.epoch), err // The index cannot renew a root whose list is still queued.
	}
	return 0, fmt.Errorf("%w: the tree of path %q was deleted", core.ErrContentMissing, link.Path)
}
