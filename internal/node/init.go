package node

import (
	"cmp"
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wutong-build/dedupvol/internal/background/balance"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/control"
)

var (
	initMethod        = rpc.NewMethod[auth.Token, codec.Empty]("node.init")
	createTokenMethod = rpc.NewMethod[auth.Token, codec.Empty]("node.create_token")
)

// NewRootToken returns a token with all grants and no expiry.
func NewRootToken() auth.Token { return auth.NewToken("root", auth.AllGrants) }

// CallInit runs Init on the node at a peer address, from a process that is not a node.
func CallInit(ctx context.Context, transport rpc.Transport, address string, root auth.Token) error {
	_, err := initMethod.CallAddress(ctx, newOperatorEndpoint(transport), address, &root)
	return err
}

// CallCreateToken adds token to the cluster of the node at a peer address. It needs no other token,
// because transport holds the cluster secret. A node without a cluster returns core.ErrPrecondition.
func CallCreateToken(ctx context.Context, transport rpc.Transport, address string, token auth.Token) error {
	_, err := createTokenMethod.CallAddress(ctx, newOperatorEndpoint(transport), address, &token)
	return err
}

func newOperatorEndpoint(transport rpc.Transport) *rpc.Endpoint {
	endpoint := rpc.NewEndpoint(0, transport, nil, core.NewEpochClock(DefaultEpochInterval))
	endpoint.SetVersions(core.NewVersionGate(core.MinVersion, nil)) // Nodes of both releases accept it.
	return endpoint
}

func (n *Node) serveCreateToken(ctx context.Context, token *auth.Token) (*codec.Empty, error) {
	if n.Endpoint.Cluster() == 0 {
		return nil, fmt.Errorf("%w: node %s belongs to no cluster", core.ErrPrecondition, n.ID())
	}
	ctx, cancel := n.group.BindContext(ctx)
	defer cancel()
	n.config.Logger.Warn("creating a token for a holder of the cluster secret", "token_id", token.ID)
	token.Created = core.NewTimestamp(n.config.Clock())
	return &codec.Empty{}, n.Control.CreateToken(ctx, *token)
}

func (n *Node) serveInit(ctx context.Context, root *auth.Token) (*codec.Empty, error) {
	return &codec.Empty{}, n.Init(ctx, *root)
}

// Init creates a cluster on this node, with root as its first token. It fails with
// core.ErrPrecondition if this node or a reachable join address already has an initialized cluster.
// An interrupted call can be repeated, and so can a successful one with the same token.
func (n *Node) Init(ctx context.Context, root auth.Token) error {
	ctx, cancel := n.group.BindContext(ctx)
	defer cancel()
	if err := n.createCluster(ctx); err != nil {
		return err
	}
	if n.Control.IsWaitingAsOnlyVoter() && !n.Shards.AreOnlyVotersConfirmed() {
		return fmt.Errorf("%w: node %s has created a cluster and restarted as its only voter; %s",
			core.ErrPrecondition, n.ID(), control.OnlyVoterAction)
	}
	if err := n.Mirror.CheckInitialization(&root); err != nil {
		return err
	}
	if err := n.Control.WaitForMembership(ctx); err != nil {
		return err
	}
	root.Created = core.NewTimestamp(n.config.Clock())
	return n.Control.Initialize(ctx, root)
}

func (n *Node) createCluster(ctx context.Context) error {
	return n.setClusterOnce(ctx, core.NewShortID[core.ClusterID](), func(encodedIdentity []byte) error {
		if err := n.reserveInit(ctx); err != nil {
			return err
		}
		if err := n.enterVersion(cmp.Or(n.config.InitialVersion, core.MaxVersion)); err != nil {
			return err
		}
		batch := n.db.NewBatch()
		_ = batch.Set([]byte(identityKey), encodedIdentity, nil) // cannot fail without an index
		return n.Shards.Bootstrap(ctx, batch, balance.ListInitialSplitKeys())
	})
}

func (n *Node) adoptCluster(ctx context.Context, peer control.Identity) error {
	cluster := peer.Cluster
	err := n.setClusterOnce(ctx, cluster, func(encodedIdentity []byte) error {
		if err := n.enterVersion(max(peer.Version, core.Version4)); err != nil {
			return err
		}
		return n.db.Set([]byte(identityKey), encodedIdentity, pebble.Sync)
	})
	if own := n.Endpoint.Cluster(); err == nil && own != cluster {
		return fmt.Errorf("%w: a peer is in cluster %s, but this node is in cluster %s",
			core.ErrPrecondition, cluster, own)
	}
	return err
}

// setClusterOnce calls store and enters cluster, unless the node already has one.
func (n *Node) setClusterOnce(
	ctx context.Context, cluster core.ClusterID, store func(encodedIdentity []byte) error,
) error {
	if err := n.joinLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer n.joinLock.Release(1)
	if n.Endpoint.Cluster() != 0 {
		return nil
	}
	if err := store(codec.Encode(&identity{Node: n.ID(), Cluster: cluster})); err != nil {
		return err
	}
	n.Endpoint.SetCluster(cluster)
	n.config.Logger.Info("entered cluster", "cluster", cluster, "node", n.ID())
	return nil
}
