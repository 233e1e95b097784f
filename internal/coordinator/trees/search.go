package trees

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/tree"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

const (
	// deliveryTimeout bounds the wait of a search for the refs of the latest saves.
	deliveryTimeout      = 10 * time.Second
	deliveryPollInterval = 200 * time.Millisecond
)

// Occurrence is a content in the tree of a link.
type Occurrence struct {
	// Link is the root ref, with the path that users know. Its link may be in the trash, or gone.
	Link index.Ref
	// Member is the path of a file in the tree. It is empty for a node or the times, and if the leaf is unreadable.
	Member string
}

// Search follows refs upward to the links of trees. It remembers the groups and subtrees that it has read, so it belongs
// to one request.
type Search struct {
	coordinator *Coordinator
	// usersByGroup has the nodes of the lists that use each ref.
	usersByGroup map[core.Path]map[core.RefID][]core.Fingerprint
	linksByNode  map[core.Fingerprint][]index.Ref
}

// NewSearch returns a Search that has read nothing.
func (c *Coordinator) NewSearch() *Search {
	return &Search{
		coordinator: c, usersByGroup: map[core.Path]map[core.RefID][]core.Fingerprint{},
		linksByNode: map[core.Fingerprint][]index.Ref{},
	}
}

// WaitForRefs returns once the index has the refs of all trees that were saved before the call.
func (c *Coordinator) WaitForRefs(ctx context.Context) error {
	var awaited map[core.RefID]bool
	for start := time.Now(); ; core.Sleep(ctx, deliveryPollInterval) {
		queued := map[core.RefID]bool{}
		for rows, err := range namespace.TreeAcquisitions.ScanShards(ctx, c.config.Router) {
			if err != nil {
				return err
			}
			for _, row := range rows {
				if awaited == nil || awaited[row.ID] {
					queued[row.ID] = true
				}
			}
		}
		if awaited = queued; len(awaited) == 0 {
			return nil
		} else if time.Since(start) > deliveryTimeout {
			return fmt.Errorf("%w: the index lacks the refs of recent trees after %s", core.ErrUnavailable, deliveryTimeout)
		}
	}
}

// FindOccurrences returns where trees have the content of ref, whose path is a group.
func (s *Search) FindOccurrences(ctx context.Context, ref index.Ref) (occurrences []Occurrence, _ error) {
	nodes, err := s.findUsers(ctx, ref)
	if err != nil {
		return nil, err
	}
	loaded, err := s.coordinator.loadByFingerprints(ctx, nodes)
	if errors.Is(err, core.ErrUnavailable) {
		loaded = make([]*tree.Node, len(nodes))
	} else if err != nil {
		return nil, err
	}
	for position, node := range nodes {
		links, err := s.FindLinks(ctx, node)
		if err != nil {
			return nil, err
		}
		for _, member := range listMembers(loaded[position], ref.Fingerprint) {
			for _, link := range links {
				occurrences = append(occurrences, Occurrence{Link: link, Member: member})
			}
		}
	}
	return occurrences, nil
}

// listMembers returns the values of Occurrence.Member. node may be nil.
func listMembers(node *tree.Node, content core.Fingerprint) (paths []string) {
	for position := 0; node != nil && position < len(node.Entries); position++ {
		if entry := &node.Entries[position]; core.Fingerprint(entry.Fingerprint) == content {
			paths = append(paths, entry.Path)
		}
	}
	if len(paths) == 0 {
		return []string{""}
	}
	return paths
}

// FindLinks returns the root refs of the trees that have the subtree of node.
func (s *Search) FindLinks(ctx context.Context, node core.Fingerprint) (links []index.Ref, _ error) {
	if links, isKnown := s.linksByNode[node]; isKnown {
		return links, nil
	}
	refs, err := s.coordinator.index.ListSubtreeRefs(ctx, node)
	if err != nil {
		return nil, err
	}
	var parents []core.Fingerprint
	for _, ref := range refs {
		if !namespace.IsGroup(ref.Path) {
			ref.Path = ref.Path.TrimStripe()
			links = append(links, ref)
			continue
		}
		users, err := s.findUsers(ctx, ref)
		if err != nil {
			return nil, err
		}
		parents = append(parents, users...)
	}
	slices.SortFunc(parents, func(a, b core.Fingerprint) int { return slices.Compare(a[:], b[:]) })
	for _, parent := range slices.Compact(parents) { // A node occurs once in a tree, so the parents share no link.
		above, err := s.FindLinks(ctx, parent)
		if err != nil {
			return nil, err
		}
		links = append(links, above...)
	}
	s.linksByNode[node] = links
	return links, nil
}

// findUsers reads all lists of the group, because a lender does not know its borrowers. The ref of a hold has no users.
func (s *Search) findUsers(ctx context.Context, ref index.Ref) ([]core.Fingerprint, error) {
	if users := s.usersByGroup[ref.Path]; users != nil {
		return users[ref.ID], nil
	}
	users := map[core.RefID][]core.Fingerprint{}
	for lists, err := range s.coordinator.namespace.ScanGroupLists(ctx, ref.Path) {
		if err != nil {
			return nil, err
		}
		for _, list := range lists {
			for _, id := range list.Value.ListUsedRefs(list.ID) {
				users[id] = append(users[id], list.Value.Node)
			}
		}
	}
	s.usersByGroup[ref.Path] = users
	return users[ref.ID], nil
}
