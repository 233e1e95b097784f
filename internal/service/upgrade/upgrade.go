// Package upgrade activates the newest cluster version once all live nodes run a binary that supports it.
//
// A finalization has three steps, and no state of its own, so that any node can repeat an interrupted one:
//
//  1. Every member reports its versions. Nothing changes unless all live ones, and a quorum of every shard,
//     support the target.
//  2. The same members durably prepare the target. The previous release then refuses their data directories.
//  3. This node activates the target, and its headers activate it on the others.
//
// Step 2 exists because a node can crash in step 3 before it has told another. The operator then sees the old version,
// and a rollback of the others would leave a cluster whose halves refuse each other once that node returns.
package upgrade

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const (
	prepareTimeout = 5 * time.Second
	// maxNamedHosts bounds the host names in one message.
	maxNamedHosts = 5
)

// Coordinator inspects and finalizes an upgrade from the local node.
type Coordinator struct {
	Control *control.Service
	Mirror  *control.Mirror
	Router  *routing.Router
}

// Node is a member with the versions that it has reported. They are zero if it has not answered.
type Node struct {
	core.Member
	Versions
}

// State describes an upgrade to core.MaxVersion.
type State struct {
	Active core.ClusterVersion
	// Nodes has the members that are not removed, in the order of their zones and hosts.
	Nodes []Node
	// Obstacles says what the operator must do before Finalize can succeed.
	Obstacles []string
}

// CanRollBack reports whether no finalization has begun, as far as the nodes that have answered know.
func (s *State) CanRollBack() bool {
	isPrepared := func(node Node) bool { return node.Prepared == core.MaxVersion }
	return s.Active < core.MaxVersion && !slices.ContainsFunc(s.Nodes, isPrepared)
}

// Inspect is step 1. It asks each member directly, because a relay with the previous binary drops new fields.
func (c Coordinator) Inspect(ctx context.Context) *State {
	refreshErr := c.Mirror.Refresh(ctx)
	members, _ := c.Mirror.ListMembers()
	state := &State{}
	for _, member := range members {
		if member.Role != core.Removed {
			member, _ = c.Mirror.GetMember(member.ID) // It may know a newer address.
			state.Nodes = append(state.Nodes, Node{Member: member})
		}
	}
	slices.SortStableFunc(state.Nodes, func(a, b Node) int {
		return cmp.Or(cmp.Compare(a.Zone, b.Zone), cmp.Compare(a.Host, b.Host))
	})
	_ = forEachNode(state.Nodes, func(node *Node) error { return c.fetchVersions(ctx, node) }) // Silence is a result.
	if state.Active = c.Router.Endpoint().Versions().GetActive(); state.Active == core.MaxVersion {
		return state
	}
	if refreshErr != nil {
		state.Obstacles = append(state.Obstacles, "restore the quorum of the control shard")
	}
	state.Obstacles = append(state.Obstacles, c.listObstacles(state.Nodes)...)
	return state
}

// forEachNode runs visit concurrently, and returns its first error.
func forEachNode(nodes []Node, visit func(*Node) error) error {
	var calls errgroup.Group
	for index := range nodes {
		calls.Go(func() error { return visit(&nodes[index]) })
	}
	return calls.Wait()
}

// fetchVersions first makes a call that the previous release serves too.
func (c Coordinator) fetchVersions(ctx context.Context, node *Node) error {
	switch identity, err := c.Control.Identify(ctx, node.Address); {
	case errors.Is(err, rpc.ErrOutdatedPeer), err == nil && identity.Node == node.ID && identity.Version == 0:
		node.Versions = Versions{core.Version4, core.Version4, core.Version4}
		return nil
	case err != nil:
		return err
	}
	return c.prepareNode(ctx, node, core.MinVersion)
}

// prepareNode is step 2 for version. With core.MinVersion it only updates node.Versions.
func (c Coordinator) prepareNode(ctx context.Context, node *Node, version core.ClusterVersion) error {
	ctx, cancel := context.WithTimeout(ctx, prepareTimeout)
	defer cancel()
	versions, err := prepareMethod.Call(ctx, c.Router.Endpoint(), node.ID, &version)
	if err == nil {
		node.Versions = *versions
	}
	return err
}

func (c Coordinator) listObstacles(nodes []Node) (obstacles []string) {
	var outdatedHosts, silentHosts []string
	isConfirmed := map[core.NodeID]bool{}
	for _, node := range nodes {
		switch {
		case node.Supported >= core.MaxVersion:
			isConfirmed[node.ID] = true
		case node.Supported != 0:
			outdatedHosts = append(outdatedHosts, node.Host)
		case node.Liveness != core.Dead:
			silentHosts = append(silentHosts, node.Host)
		}
	}
	if len(outdatedHosts) > 0 {
		obstacles = append(obstacles, "restart "+formatHosts(outdatedHosts)+" with the new binary")
	}
	if len(silentHosts) > 0 {
		obstacles = append(obstacles,
			"start or reconnect "+formatHosts(silentHosts)+", or wait until --dead-timeout has passed")
	}
	if len(obstacles) > 0 {
		return obstacles
	}
	if count := c.countShardsWithoutQuorum(isConfirmed); count > 0 {
		return []string{"start the dead hosts, without which no quorum remains in " + english.Plural(count, "shard", "")}
	}
	return nil
}

func (c Coordinator) countShardsWithoutQuorum(isConfirmed map[core.NodeID]bool) (count int) {
	for _, kind := range []shard.Kind{shard.Control, shard.Namespace, shard.Index} {
		for _, descriptor := range c.Router.Map().List(kind) {
			var unconfirmed []core.NodeID
			for _, replica := range descriptor.Replicas {
				if !isConfirmed[replica.Node] {
					unconfirmed = append(unconfirmed, replica.Node)
				}
			}
			if !descriptor.HasQuorumWithout(unconfirmed) {
				count++
			}
		}
	}
	return count
}

func formatHosts(hosts []string) string {
	hosts = slices.Compact(hosts)
	if len(hosts) == 1 {
		return "host " + hosts[0]
	}
	if omittedCount := len(hosts) - maxNamedHosts; omittedCount > 1 {
		hosts = append(hosts[:maxNamedHosts], english.Plural(omittedCount, "other", ""))
	}
	return "hosts " + english.WordSeries(hosts, "and")
}

// Finalize runs all steps. It fails with core.ErrPrecondition if step 1 finds an obstacle. After any other error it
// must be repeated. On success, core.MaxVersion is durably active on every node that supported it in step 1.
func (c Coordinator) Finalize(ctx context.Context) (*State, error) {
	state := c.Inspect(ctx)
	if len(state.Obstacles) > 0 {
		return nil, fmt.Errorf("%w: cannot finalize version %d: %s",
			core.ErrPrecondition, core.MaxVersion, strings.Join(state.Obstacles, "; "))
	}
	if err := c.prepareNodes(ctx, state.Nodes); err != nil {
		return nil, err
	}
	if err := c.Router.Endpoint().Versions().Raise(core.MaxVersion); err != nil {
		return nil, err
	}
	state.Active = core.MaxVersion
	return state, c.prepareNodes(ctx, state.Nodes) // The headers of these calls activate the version.
}

// prepareNodes calls those of nodes that support core.MaxVersion, and returns the first error.
func (c Coordinator) prepareNodes(ctx context.Context, nodes []Node) error {
	return forEachNode(nodes, func(node *Node) error {
		if node.Supported < core.MaxVersion {
			return nil
		}
		if err := c.prepareNode(ctx, node, core.MaxVersion); err != nil {
			return fmt.Errorf("%w: node %s on host %s has not confirmed version %d (%s); "+
				"run `dedupvol upgrade finalize` again", core.ErrUnavailable, node.ID, node.Host, core.MaxVersion, err.Error())
		}
		return nil
	})
}
