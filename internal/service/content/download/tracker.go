package download

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/hedge"
	"github.com/wutong-build/dedupvol/internal/platform/peerhealth"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
)

const (
	// directReadCount reads of one range that ask the tracker stay outside its tree. The blobs may be popular only
	// because one client reads many different ranges.
	directReadCount = 2
	// A relay is given up to maxChildCount children, so a tree of 1,000 nodes has about 10 levels.
	maxChildCount = 2
	// spareParentCount is the number of nodes that a relay may turn to if its parent fails or is slow.
	spareParentCount = 3
	// maxTreeCount bounds the memory of a tracker.
	maxTreeCount = 1024
	joinTimeout  = 3 * hedge.StallDelay
)

var joinMethod = rpc.NewMethod[joinRequest, treePosition]("content.JoinTree").RequireVersion(core.Version5)

// tracker arranges the nodes that read the same blocks in a tree. It runs on a host of one of their blobs. Its state is
// advisory: after its loss, a further tree grows beside the first.
type tracker struct {
	members core.Membership
	joins   *blobrpc.RepeatCounter[blockKey]

	mu       sync.Mutex
	trees    *simplelru.LRU[blockKey, []treeMember]
	lastRank int64
}

type treeMember struct {
	node       core.NodeID
	site, zone string
	depth      int
	childCount int
	joinedAt   time.Time
}

func newTracker(members core.Membership) *tracker {
	trees, _ := simplelru.NewLRU[blockKey, []treeMember](maxTreeCount, nil) // fails only for a size below 1
	return &tracker{members: members, joins: blobrpc.NewRepeatCounter[blockKey](), trees: trees}
}

func (t *tracker) serveJoin(_ context.Context, request *joinRequest) (*treePosition, error) {
	if t.joins.RecordRequest(request.Tree) <= directReadCount {
		return &treePosition{}, nil
	}
	member, _ := t.members.GetMember(request.Node)
	t.mu.Lock()
	defer t.mu.Unlock()
	tree, _ := t.trees.Get(request.Tree)
	tree = slices.DeleteFunc(tree, func(other treeMember) bool {
		return other.node == request.Node || time.Since(other.joinedAt) >= relayLifetime
	})
	t.lastRank++
	position := &treePosition{Rank: t.lastRank}
	if parent := chooseParent(tree, &member); parent != nil {
		parent.childCount++
		position.Depth, position.Parents = parent.depth+1, []core.NodeID{parent.node}
	}
	for _, isInSite := range []bool{true, false} {
		for _, index := range rand.Perm(len(tree)) {
			spare := &tree[index]
			if len(position.Parents) <= spareParentCount && (spare.site == member.Site) == isInSite &&
				!slices.Contains(position.Parents, spare.node) {
				position.Parents = append(position.Parents, spare.node)
			}
		}
	}
	joined := treeMember{node: request.Node, site: member.Site, zone: member.Zone, depth: position.Depth, joinedAt: time.Now()}
	t.trees.Add(request.Tree, append(tree, joined))
	return position, nil
}

// chooseParent returns the earliest member with room for a child, if possible in the zone of child, or else in its site. Only
// the first relay of a site thus has a parent in another. It returns nil for an empty tree.
func chooseParent(tree []treeMember, child *core.Member) (parent *treeMember) {
	for index := range tree {
		switch candidate := &tree[index]; {
		case candidate.childCount >= maxChildCount:
		case candidate.site == child.Site && candidate.zone == child.Zone:
			return candidate
		case parent == nil, parent.site != child.Site && candidate.site == child.Site:
			parent = candidate
		}
	}
	return parent
}

// requestPosition returns a zero position if tree has few readers, or if no tracker answers. All readers try the hosts
// of content in the same order. They skip no host for a lost hedge, which a storm causes often and on some nodes only.
func (d *Downloader) requestPosition(ctx context.Context, content core.Content, tree blockKey) treePosition {
	hosts := core.ListNodes(content.ListLocations())
	if len(hosts) > 0 {
		first := (int(content.Fingerprint[0]) + int(tree.Index)) % len(hosts)
		hosts = slices.Concat(hosts[first:], hosts[:first])
	}
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	positions, err := hedge.Operation[*treePosition]{
		RequiredCount: 1,
		Delay:         hedge.StallDelay,
		SelectNode:    hedge.NewListSelector(slices.DeleteFunc(hosts, d.isUnreachable)),
		Attempt: func(ctx context.Context, host core.NodeID) (*treePosition, error) {
			return joinMethod.Call(ctx, d.Endpoint, host, &joinRequest{Tree: tree, Node: d.Self})
		},
	}.RunAttempts(ctx, d.Peers)
	if err != nil {
		return treePosition{}
	}
	return *positions[0]
}

func (d *Downloader) isUnreachable(node core.NodeID) bool {
	return d.Peers.GetStatus(node).Health == peerhealth.Down || d.Endpoint.Silence().IsSilent(node)
}
