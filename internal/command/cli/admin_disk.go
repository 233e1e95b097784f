package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"path"
	"slices"
	"strings"

	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
)

const diskArgumentHelp = "DISK is a disk ID, HOST:DIRECTORY, or a directory that only one host has."

func newDiskCommand() *cli.Command {
	return &cli.Command{Name: "disk", Usage: "list, drain and remove disks", Commands: []*cli.Command{
		newListingCommand("list the disks", "/v1/disks", printDisks),
		{
			Name: "drain", Usage: "move all blobs off disks", ArgsUsage: "DISK...", Description: diskArgumentHelp,
			Flags: []cli.Flag{&cli.BoolFlag{Name: "cancel", Usage: "let the disks take blobs again"}},
			Action: func(ctx context.Context, command *cli.Command) error {
				if command.Bool("cancel") {
					return changeDisks(ctx, command, http.MethodDelete, "/drain", "is active")
				}
				const result = "is draining; `dedupvol disk ls` shows what it still holds"
				return changeDisks(ctx, command, http.MethodPut, "/drain", result)
			},
		},
		{
			Name: "remove", Usage: "remove drained or offline disks", ArgsUsage: "DISK...", Description: diskArgumentHelp,
			Action: func(ctx context.Context, command *cli.Command) error {
				return changeDisks(ctx, command, http.MethodDelete, "", "is removed")
			},
		},
	}}
}

func printDisks(w io.Writer, list *schema.DiskList) {
	fmt.Fprintln(w, "ID\tHOST\tDIRECTORY\tSTATE\tROLE\tSTORED\tFREE\tBLOBS\tREASON")
	for _, d := range list.Disks {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%d\t%s\n", cmp.Or(d.ID, "-"), d.Host, d.Directory, d.State, d.Role,
			formatSize(d.PhysicalBytes), formatSize(d.FreeBytes), d.BlobCount, cmp.Or(d.Reason, "-"))
	}
}

func changeDisks(ctx context.Context, command *cli.Command, method, suffix, result string) error {
	disks, err := resolveDisks(ctx, command)
	for _, d := range disks {
		if err := callAPI(ctx, command, method, "/v1/nodes/"+d.Node+"/disks/"+d.ID+suffix, nil, nil); err != nil {
			return err
		}
		fmt.Fprintln(command.Root().Writer, "Disk", d.ID, result)
	}
	return err
}

// resolveDisks returns the disks that the arguments name.
func resolveDisks(ctx context.Context, command *cli.Command) ([]schema.Disk, error) {
	var list schema.DiskList
	if err := callAPI(ctx, command, http.MethodGet, "/v1/disks", nil, &list); err != nil {
		return nil, err
	}
	var disks []schema.Disk
	for _, name := range command.Args().Slice() {
		matches := slices.DeleteFunc(slices.Clone(list.Disks), func(d schema.Disk) bool { return !matchesDisk(name, &d) })
		switch len(matches) {
		case 0:
			return nil, fmt.Errorf("no disk has the ID or directory %q; see `dedupvol disk ls`", name)
		case 1:
			disks = append(disks, matches[0])
		default:
			return nil, fmt.Errorf("%q names %d disks; give an ID or HOST:DIRECTORY that names one", name, len(matches))
		}
	}
	return disks, nil
}

func matchesDisk(name string, d *schema.Disk) bool {
	if host, directory, hasHost := strings.Cut(name, ":"); hasHost && strings.EqualFold(host, d.Host) {
		name = directory
	}
	return d.ID != "" && (strings.EqualFold(name, d.ID) || path.Clean(name) == d.Directory)
}
