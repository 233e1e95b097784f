package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/platform/transport"
)

const peerCommandTimeout = time.Minute

func newInitCommand() *cli.Command {
	return newPeerCommand("init", "create a cluster on a running, empty node, and print its first token", runInit)
}

func newPeerTokenCommands() []*cli.Command {
	return []*cli.Command{
		newPeerCommand("recover", "create and print a token with all grants, using the cluster secret", recoverToken),
	}
}

func newPeerRecoverCommands() []*cli.Command {
	const usage = "let a node that restarted as the only voter continue; never for a restored or cloned disk"
	confirm := func(ctx context.Context, command *cli.Command, peers rpc.Transport) error {
		return node.CallConfirmOnlyVoter(ctx, peers, command.String("peer"))
	}
	return []*cli.Command{newPeerCommand("confirm-only-voter", usage, confirm)}
}

// newPeerCommand returns a command that calls a node's peer port with the cluster secret.
func newPeerCommand(name, usage string, action func(context.Context, *cli.Command, rpc.Transport) error) *cli.Command {
	return &cli.Command{
		Name: name, Usage: usage,
		Flags: []cli.Flag{
			&cli.StringFlag{Name: "peer", Value: defaultPeerAddress, Usage: "peer `HOST:PORT` of the node"},
			newSecretFileFlag(),
		},
		Action: func(ctx context.Context, command *cli.Command) error {
			secrets, err := readSecrets(command)
			if err != nil {
				return err
			}
			peers, err := transport.New(transport.Config{Secrets: secrets, Logger: slog.New(slog.DiscardHandler)})
			if err != nil {
				return err
			}
			defer peers.Close()
			ctx, cancel := context.WithTimeout(ctx, peerCommandTimeout)
			defer cancel()
			return action(ctx, command, peers)
		},
	}
}

func runInit(ctx context.Context, command *cli.Command, peers rpc.Transport) error {
	root := node.NewRootToken()
	err := node.CallInit(ctx, peers, command.String("peer"), root)
	if errors.Is(err, rpc.ErrNotSent) || errors.Is(err, core.ErrPrecondition) {
		return err
	}
	// After any other error the token may be the only one of a new cluster, so it must not be lost.
	fmt.Fprintln(command.Root().Writer, root.FormatBearer())
	if err != nil {
		return fmt.Errorf("%w; run init again, and if it finds the cluster initialized, use the token printed above",
			err)
	}
	fmt.Fprintln(command.Root().ErrWriter, "Created the cluster. This token has all grants and is shown only once.")
	return nil
}

func recoverToken(ctx context.Context, command *cli.Command, peers rpc.Transport) error {
	root := node.NewRootToken()
	if err := node.CallCreateToken(ctx, peers, command.String("peer"), root); err != nil {
		return err
	}
	_, err := fmt.Fprintln(command.Root().Writer, root.FormatBearer())
	return err
}
