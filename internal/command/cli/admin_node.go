package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/core"
)

const nodeArgumentHelp = "NODE is a node ID, a peer address, or a host name for all nodes on that host."

func newNodeCommand() *cli.Command {
	return &cli.Command{Name: "node", Usage: "list, drain and remove nodes", Commands: []*cli.Command{
		newListingCommand("list the nodes", "/v1/nodes", printNodes),
		{
			Name: "drain", Usage: "move all data off nodes", ArgsUsage: "NODE...", Description: nodeArgumentHelp,
			Flags: []cli.Flag{&cli.BoolFlag{Name: "cancel", Usage: "let the nodes take data again"}},
			Action: func(ctx context.Context, command *cli.Command) error {
				if command.Bool("cancel") {
					return changeNodes(ctx, command, http.MethodDelete, "/drain", "is active")
				}
				return changeNodes(ctx, command, http.MethodPut, "/drain", "is draining; `dedupvol node ls` shows what it still holds")
			},
		},
		{
			Name: "remove", Usage: "remove drained or dead nodes for good", ArgsUsage: "NODE...", Description: nodeArgumentHelp,
			Action: func(ctx context.Context, command *cli.Command) error {
				return changeNodes(ctx, command, http.MethodDelete, "", "is removed")
			},
		},
	}}
}

func printNodes(w io.Writer, list *schema.NodeList) {
	fmt.Fprintln(w, "ID\tHOST\tZONE\tADDRESS\tLIVENESS\tROLE\tSTORED\tFREE\tBLOBS\tSHARDS\tLEADS")
	for _, n := range list.Nodes {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%d\t%d\t%d\n", n.ID, n.Host, cmp.Or(n.Zone, "-"), n.Address, n.Liveness, n.Role,
			formatSize(n.PhysicalBytes), formatSize(n.FreeBytes), n.BlobCount, n.ReplicaCount, n.LeaderCount)
	}
}

func changeNodes(ctx context.Context, command *cli.Command, method, suffix, result string) error {
	ids, err := resolveNodes(ctx, command)
	for _, id := range ids {
		if err := callAPI(ctx, command, method, "/v1/nodes/"+id+suffix, nil, nil); err != nil {
			return err
		}
		fmt.Fprintln(command.Root().Writer, "Node", id, result)
	}
	return err
}

// resolveNodes returns the IDs of the nodes that the arguments name.
func resolveNodes(ctx context.Context, command *cli.Command) ([]string, error) {
	var list schema.NodeList
	if err := callAPI(ctx, command, http.MethodGet, "/v1/nodes", nil, &list); err != nil {
		return nil, err
	}
	var ids []string
	for _, name := range command.Args().Slice() {
		previousCount := len(ids)
		if id, err := core.ParseNodeID(name); err == nil {
			ids = append(ids, id.String())
			continue
		}
		for _, node := range list.Nodes {
			if strings.EqualFold(name, node.Host) || name == node.Address {
				ids = append(ids, node.ID)
			}
		}
		if len(ids) == previousCount {
			return nil, fmt.Errorf("no node has the ID, peer address or host name %q; see `dedupvol node ls`", name)
		}
	}
	return ids, nil
}

func newRecoverCommand() *cli.Command {
	return &cli.Command{Name: "recover", Usage: "continue after the permanent loss of a quorum", Commands: append([]*cli.Command{
		{
			Name: "declare-lost", Usage: "declare that the disks of nodes are gone for good", ArgsUsage: "NODE...", Action: declareNodesLost,
			Description: "Shards without a quorum continue on their survivors, and may lose their latest changes.\n" + nodeArgumentHelp,
		},
		{
			Name: "resume", Usage: "resume the reclamation that declare-lost suspended",
			Action: func(ctx context.Context, command *cli.Command) error {
				return callAPI(ctx, command, http.MethodPost, "/v1/reclamation/resume", nil, nil)
			},
		},
	}, newPeerRecoverCommands()...)}
}

func declareNodesLost(ctx context.Context, command *cli.Command) error {
	ids, err := resolveNodes(ctx, command)
	if err != nil {
		return err
	}
	return printResponse(ctx, command, http.MethodPost, "/v1/recovery", schema.RecoveryRequest{LostNodes: ids}, new(schema.RecoveryResult), func(w io.Writer, result *schema.RecoveryResult) {
		fmt.Fprintf(w, "Declared lost: %s. Shards that had lost their quorum: %d.\n", strings.Join(ids, ", "), result.ForcedShardCount)
		fmt.Fprintln(w, "Reclamation is suspended. Check `dedupvol fsck`, then run `dedupvol recover resume`.")
	})
}
