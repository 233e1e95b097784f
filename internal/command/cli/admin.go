package cli

import (
	"context"
	"encoding/json"
	"io"
	"net/http"

	"github.com/urfave/cli/v3"
)

// printResponse sends a request, and prints the response as JSON or else with printText, whose
// tabs separate columns.
func printResponse[Response any](
	ctx context.Context, command *cli.Command, method, target string, request any, response *Response,
	printText func(io.Writer, *Response),
) error {
	var body json.RawMessage
	if err := callAPI(ctx, command, method, target, request, &body); err != nil {
		return err
	}
	if err := json.Unmarshal(body, response); err != nil {
		return err
	}
	return printValue(command, body, func(w io.Writer) { printText(w, response) })
}

// newListingCommand returns an "ls" command that prints the response to a GET of target.
func newListingCommand[Response any](usage, target string, printText func(io.Writer, *Response)) *cli.Command {
	return &cli.Command{
		Name: "ls", Usage: usage, Flags: []cli.Flag{newJSONFlag()},
		Action: func(ctx context.Context, command *cli.Command) error {
			return printResponse(ctx, command, http.MethodGet, target, nil, new(Response), printText)
		},
	}
}
