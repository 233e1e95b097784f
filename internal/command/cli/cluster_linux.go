package cli

import (
	"context"
	"fmt"
	"os"
	"strconv"

	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/internal/command/localcluster"
)

func newClusterCommand() *cli.Command {
	var config localcluster.Config
	startCluster := func(ctx context.Context, command *cli.Command) (err error) {
		if config.Executable, err = os.Executable(); err != nil {
			return err
		}
		config.ServeFlags = command.Args().Slice()
		cluster, err := localcluster.Start(ctx, config)
		if err == nil {
			fmt.Fprintf(command.Root().Writer, "%d nodes are ready, the first at %s. To use them, source %s\n",
				cluster.NodeCount, cluster.GetURL(1), cluster.GetEnvironmentPath())
		}
		return err
	}
	return &cli.Command{
		Name: "cluster", Usage: "run a cluster of processes on this machine",
		Flags: []cli.Flag{
			&cli.StringFlag{
				Name: "dir", Value: ".dedupvol", Destination: &config.Directory,
				Usage: "`DIR` for the nodes' data, logs and credentials",
			},
		},
		Commands: []*cli.Command{
			{
				Name: "up", Usage: "start the nodes that are down, and wait until all are ready",
				ArgsUsage: "[-- SERVE_FLAGS...]", Action: startCluster,
				Flags: []cli.Flag{
					&cli.IntFlag{
						Name: "nodes", Destination: &config.NodeCount, Validator: requireMinimum(2),
						DefaultText: "as saved, or " + strconv.Itoa(localcluster.DefaultNodeCount),
						Usage:       "number of nodes",
					},
					&cli.IntFlag{
						Name: "disks", Destination: &config.DiskCount, Validator: requireMinimum(0),
						DefaultText: "as saved, or none", Usage: "number of --disk directories for each node",
					},
					&cli.IntFlag{
						Name: "zones", Destination: &config.ZoneCount, Validator: requireMinimum(1),
						DefaultText: "as saved, or none",
						Usage:       "number of zones, which the nodes are assigned round-robin",
					},
					&cli.IntFlag{
						Name: "base-port", Destination: &config.BasePort, Validator: requireMinimum(1),
						DefaultText: "as saved, or " + strconv.Itoa(localcluster.DefaultBasePort),
						Usage:       "first port; each node takes two",
					},
				},
			},
			{
				Name: "down", Usage: "stop the nodes and keep their data",
				Action: func(ctx context.Context, _ *cli.Command) error {
					return localcluster.Stop(ctx, config.Directory)
				},
			},
		},
	}
}
