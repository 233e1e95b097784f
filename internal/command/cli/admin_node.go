package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/core"
)

const nodeArgumentHelp = "NODE is a node ID, a peer address, or a host name for all nodes on that host."

func newNodeCommand() *cli.Command {
	nodes := drainableKind{noun: "node", argumentHelp: nodeArgumentHelp, hasZones: true, resolveRoutes: resolveNodeRoutes}
	return &cli.Command{
		Name: "node", Usage: "list, drain and remove nodes, and prepare their maintenance",
		Commands: []*cli.Command{
			newListingCommand("list the nodes", "/v1/nodes", printNodes),
			newOKToStopCommand(),
			newMaintenanceCommand(),
			nodes.newDrainCommand(),
			nodes.newRemoveCommand("permanently remove drained or dead nodes"),
		},
	}
}

func newZoneFlag() cli.Flag {
	return &cli.StringSliceFlag{Name: "zone", Usage: "all nodes of the zone `NAME`, or SITE/NAME; can be repeated"}
}

func newSiteFlag() cli.Flag {
	return &cli.StringSliceFlag{Name: "site", Usage: "all nodes of the site `NAME`; can be repeated"}
}

func printNodes(w io.Writer, list *schema.NodeList) {
	fmt.Fprintln(w, "ID\tHOST\tZONE\tADDRESS\tLIVENESS\tROLE\tSTORED\tFREE\tBLOBS\tSHARDS\tLEADS\tVERSION\tSECRETS")
	for _, n := range list.Nodes {
		if n.IsSlow {
			n.Liveness += ",slow"
		}
		if !n.MaintenanceUntil.IsZero() {
			n.Role += ",maintenance"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%d\t%d\t%d\t%s\t%s\n",
			n.ID, n.Host, cmp.Or(n.FormatZone(), "-"), n.Address, n.Liveness, n.Role,
			formatSize(n.PhysicalBytes), formatSize(n.FreeBytes), n.BlobCount, n.ReplicaCount, n.LeaderCount,
			cmp.Or(n.Version, "-"), cmp.Or(strings.Join(n.SecretIDs, ","), "-"))
	}
}

func resolveNodeRoutes(ctx context.Context, command *cli.Command) (routes []string, _ error) {
	ids, err := resolveNodes(ctx, command)
	for _, id := range ids {
		routes = append(routes, "/v1/nodes/"+id)
	}
	return routes, err
}

// resolveNodes returns the IDs of the nodes that the arguments, --zone and --site name.
func resolveNodes(ctx context.Context, command *cli.Command) ([]string, error) {
	zones, sites := command.StringSlice("zone"), command.StringSlice("site")
	if command.NArg()+len(zones)+len(sites) == 0 {
		return nil, fmt.Errorf("wrong argument count 0 without --zone; usage: %s [options] %s", command.FullName(), command.ArgsUsage)
	}
	var list schema.NodeList
	// A removal can be repeated, so its arguments may name former members.
	target := "/v1/nodes?removed=" + strconv.FormatBool(command.Name == "remove" || command.Name == "declare-lost")
	if err := callAPI(ctx, command, http.MethodGet, target, nil, &list); err != nil {
		return nil, err
	}
	var ids []string
	for _, name := range command.Args().Slice() {
		if id, err := core.ParseNodeID(name); err == nil {
			ids = append(ids, id.String())
			continue
		}
		matches := matchNodes(list.Nodes, name)
		if len(matches) == 0 {
			matches = matchNodes(list.Removed, name)
		}
		if len(matches) == 0 {
			return nil, fmt.Errorf("no node has the ID, peer address or host name %q; see `dedupvol node ls`", name)
		}
		ids = append(ids, matches...)
	}
	selected, err := schema.SelectDomains(list.Nodes, zones, sites)
	return append(ids, selected...), err
}

// matchNodes returns the IDs of those of nodes that have name as their host or peer address.
func matchNodes(nodes []schema.Node, name string) (ids []string) {
	for _, node := range nodes {
		if name != "" && (strings.EqualFold(name, node.Host) || name == node.Address) {
			ids = append(ids, node.ID)
		}
	}
	return ids
}
