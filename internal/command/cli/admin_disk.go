package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
)

const diskArgumentHelp = "DISK is a disk ID, HOST:DIRECTORY, or a directory that only one host has."

func newDiskCommand() *cli.Command {
	disks := drainableKind{noun: "disk", argumentHelp: diskArgumentHelp, resolveRoutes: resolveDiskRoutes}
	return &cli.Command{Name: "disk", Usage: "list, drain and remove disks", Commands: []*cli.Command{
		newListingCommand("list the disks", "/v1/disks", printDisks),
		disks.newDrainCommand(),
		disks.newRemoveCommand("remove drained or offline disks"),
	}}
}

func printDisks(w io.Writer, list *schema.DiskList) {
	fmt.Fprintln(w, "ID\tHOST\tDIRECTORY\tSTATE\tROLE\tSTORED\tFREE\tBLOBS\tREASON")
	for _, d := range list.Disks {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%d\t%s\n", cmp.Or(d.ID, "-"), d.Host, d.Directory, d.State, d.Role,
			formatSize(d.PhysicalBytes), formatSize(d.FreeBytes), d.BlobCount, cmp.Or(d.Reason, "-"))
	}
}

// resolveDiskRoutes returns the routes of the disks that the arguments name.
func resolveDiskRoutes(ctx context.Context, command *cli.Command) (routes []string, _ error) {
	var list schema.DiskList
	// A removal can be repeated, so its arguments may name former disks.
	target := "/v1/disks?removed=" + strconv.FormatBool(command.Name == "remove")
	if err := callAPI(ctx, command, http.MethodGet, target, nil, &list); err != nil {
		return nil, err
	}
	for _, name := range command.Args().Slice() {
		isNamed := func(d schema.Disk) bool { return matchesDisk(name, &d) }
		matches := slices.DeleteFunc(slices.Clone(list.Disks), func(d schema.Disk) bool { return !isNamed(d) })
		if index := slices.IndexFunc(list.Removed, isNamed); len(matches) == 0 && index >= 0 {
			matches = list.Removed[index:][:1]
		}
		switch len(matches) {
		case 0:
			return nil, fmt.Errorf("no disk has the ID or directory %q; see `dedupvol disk ls`", name)
		case 1:
			routes = append(routes, "/v1/nodes/"+matches[0].Node+"/disks/"+matches[0].ID)
		default:
			return nil, fmt.Errorf("%q names %d disks; give an ID or HOST:DIRECTORY that names one", name, len(matches))
		}
	}
	return routes, nil
}

func matchesDisk(name string, d *schema.Disk) bool {
	if host, directory, hasHost := strings.Cut(name, ":"); hasHost && strings.EqualFold(host, d.Host) {
		name = directory
	}
	return d.ID != "" && (strings.EqualFold(name, d.ID) || path.Clean(name) == d.Directory)
}
