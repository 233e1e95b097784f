package cli

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
)

func newRecoverCommand() *cli.Command {
	return &cli.Command{
		Name: "recover", Usage: "continue after the permanent loss of a quorum",
		Commands: append([]*cli.Command{
			{
				Name: "declare-lost", Usage: "declare that the disks of nodes are permanently lost",
				ArgsUsage: "NODE...",
				Action:    declareNodesLost,
				Flags: []cli.Flag{&cli.BoolFlag{
					Name: "abandon-lost-ranges", Usage: "permanently give up the key ranges that no surviving node has",
				}},
				Description: "Shards without a quorum continue on their survivors, " +
					"and may lose their latest changes.\n" +
					nodeArgumentHelp,
			},
			{
				Name: "resume", Usage: "resume the reclamation that declare-lost suspended",
				Action: func(ctx context.Context, command *cli.Command) error {
					return callAPI(ctx, command, http.MethodPost, "/v1/reclamation/resume", nil, nil)
				},
			},
		}, newPeerRecoverCommands()...),
	}
}

func declareNodesLost(ctx context.Context, command *cli.Command) error {
	ids, err := resolveNodes(ctx, command)
	if err != nil {
		return err
	}
	request := schema.RecoveryRequest{LostNodes: ids, AbandonLostRanges: command.Bool("abandon-lost-ranges")}
	return printResponse(ctx, command, http.MethodPost, "/v1/recovery", request,
		new(schema.RecoveryResult), func(w io.Writer, result *schema.RecoveryResult) {
			fmt.Fprintf(w, "Declared lost: %s. Shards that had lost their quorum: %d.\n",
				strings.Join(ids, ", "), result.ForcedShardCount)
			for _, keys := range result.AbandonedRanges {
				fmt.Fprintf(w, "Abandoned %s.\n", keys)
			}
			fmt.Fprintln(w, "Reclamation is suspended. Check the tokens and policies, "+
				"then run `dedupvol recover resume` and `dedupvol fsck`.")
		})
}
