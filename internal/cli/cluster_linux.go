package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strconv"
	"time"

	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/localcluster"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/rpc"
	"github.com/wutong-build/dedupvol/internal/transport"
)

const initTimeout = time.Minute

func newInitCommand() *cli.Command {
	return &cli.Command{
		Name: "init", Usage: "create a cluster on a running, empty node, and print its first token",
		Flags: []cli.Flag{
			&cli.StringFlag{Name: "peer", Value: defaultPeerAddress, Usage: "peer `HOST:PORT` of the node"},
			newSecretFileFlag(),
		},
		Action: runInit,
	}
}

func runInit(ctx context.Context, command *cli.Command) error {
	secret, err := readSecret(command)
	if err != nil {
		return err
	}
	peers, err := transport.New(transport.Config{Secret: secret, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		return err
	}
	defer peers.Close()
	ctx, cancel := context.WithTimeout(ctx, initTimeout)
	defer cancel()
	root := node.NewRootToken()
	err = node.CallInit(ctx, peers, command.String("peer"), root)
	if errors.Is(err, rpc.ErrNotSent) || errors.Is(err, core.ErrPrecondition) {
		return err
	}
	// After any other error the token may be the only one of a new cluster, so it must not be lost.
	fmt.Fprintln(command.Root().Writer, root.FormatBearer())
	if err != nil {
		return fmt.Errorf("%w; run init again, and if it finds the cluster initialized, use the token printed above", err)
	}
	fmt.Fprintln(command.Root().ErrWriter, "Created the cluster. This token has all grants and is shown only once.")
	return nil
}

func newClusterCommand() *cli.Command {
	var config localcluster.Config
	up := func(ctx context.Context, command *cli.Command) (err error) {
		if config.Executable, err = os.Executable(); err != nil {
			return err
		}
		config.ServeFlags = command.Args().Slice()
		cluster, err := localcluster.Up(ctx, config)
		if err == nil {
			fmt.Fprintf(command.Root().Writer, "%d nodes are ready, the first at %s. To use them, source %s\n", cluster.NodeCount, cluster.GetURL(1), cluster.GetEnvironmentPath())
		}
		return err
	}
	return &cli.Command{
		Name: "cluster", Usage: "run a cluster of processes on this machine",
		Flags: []cli.Flag{&cli.StringFlag{Name: "dir", Value: ".dedupvol", Destination: &config.Directory, Usage: "`DIR` for the nodes' data, logs and credentials"}},
		Commands: []*cli.Command{
			{
				Name: "up", Usage: "start the nodes that are down, and wait until all are ready", ArgsUsage: "[-- SERVE_FLAGS]", Action: up,
				Flags: []cli.Flag{
					&cli.IntFlag{
						Name: "nodes", Destination: &config.NodeCount, Validator: requireMinimum(2),
						DefaultText: "as saved, or " + strconv.Itoa(localcluster.DefaultNodeCount), Usage: "number of nodes",
					},
					&cli.IntFlag{
						Name: "base-port", Destination: &config.BasePort, Validator: requireMinimum(1),
						DefaultText: "as saved, or " + strconv.Itoa(localcluster.DefaultBasePort), Usage: "first port; each node takes two",
					},
				},
			},
			{
				Name: "down", Usage: "stop the nodes and keep their data",
				Action: func(ctx context.Context, _ *cli.Command) error { return localcluster.Down(ctx, config.Directory) },
			},
		},
	}
}
