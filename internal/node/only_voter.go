package node

import (
	"context"
	"fmt"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
)

var confirmOnlyVoterMethod = rpc.NewMethod[codec.Empty, codec.Empty]("node.confirm-only-voter")

// CallConfirmOnlyVoter runs ConfirmOnlyVoter on the node at a peer address.
func CallConfirmOnlyVoter(ctx context.Context, transport rpc.Transport, address string) error {
	_, err := confirmOnlyVoterMethod.CallAddress(ctx, newOperatorEndpoint(transport), address, &codec.Empty{})
	return err
}

func (n *Node) serveConfirmOnlyVoter(context.Context, *codec.Empty) (*codec.Empty, error) {
	return &codec.Empty{}, n.ConfirmOnlyVoter()
}

// ConfirmOnlyVoter asserts that the node's disk is not an old image, so that it leads the shards of which
// it is the only voter. It returns core.ErrPrecondition if none of them waits.
func (n *Node) ConfirmOnlyVoter() error {
	isWaiting := func(status multiraft.Status) bool {
		return status.IsRecovering && status.Descriptor.HasOnlyVoter(n.ID())
	}
	if !slices.ContainsFunc(n.Shards.ListStatuses(), isWaiting) {
		return fmt.Errorf("%w: node %s does not wait as the only voter of a shard", core.ErrPrecondition, n.ID())
	}
	n.config.Logger.Warn("the operator has confirmed that the only voter has a current disk")
	n.Shards.ConfirmOnlyVoters()
	return nil
}
