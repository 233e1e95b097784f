package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/command/paging"
)

func newImageCommand() *cli.Command {
	return &cli.Command{Name: "image", Usage: "inspect the container registry", Commands: []*cli.Command{{
		Name: "ls", Usage: "list the images of the repositories under a prefix, newest first", ArgsUsage: "[PREFIX]",
		Description: "--json prints one object per line.",
		Flags: []cli.Flag{
			&cli.BoolFlag{
				Name: "untagged", Usage: "list only the images that have no tag and are part of no other image",
			},
			newJSONFlag(),
		},
		Action: withClient(runImageList),
	}}}
}

func runImageList(ctx context.Context, command *cli.Command, remote *client.Client) error {
	var all []schema.Image
	for images, err := range paging.WalkRepositories(ctx, remote, command.Args().First()) {
		if err != nil {
			return err
		}
		if command.Bool("untagged") {
			images = slices.DeleteFunc(images, isImageReferenced)
		}
		slices.SortStableFunc(images, func(a, b schema.Image) int { return b.Modified.Compare(a.Modified) })
		all = append(all, images...)
	}
	return printRecords(command, "IMAGE\tMODIFIED\tSIZE\tTAGS", all, printImage)
}

func isImageReferenced(image schema.Image) bool {
	return len(image.Tags) > 0 || len(image.Parents) > 0 || image.Subject != ""
}

func printImage(w io.Writer, image schema.Image) {
	tags := "(untagged)"
	switch {
	case len(image.Tags) > 0:
		tags = strings.Join(image.ListTagNames(), ",")
	case len(image.Parents) > 0:
		tags = fmt.Sprintf("(in index %.19s)", image.Parents[0])
	case image.Subject != "":
		tags = fmt.Sprintf("(refers to %.19s)", image.Subject)
	}
	modified := image.Modified.Format(time.RFC3339)
	fmt.Fprintf(w, "%s@%s\t%s\t%s\t%s\n", image.Repository, image.Digest, modified, formatSize(image.Size), tags)
}
