package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"regexp"

	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/client"
)

var requestIDPattern = regexp.MustCompile(`^[!-~]{0,128}$`)

func newRequestIDFlag() cli.Flag {
	return &cli.StringFlag{
		Name: "request-id", Usage: "`ID` of the command's requests in the nodes' logs; the default is random",
		Sources: newVariableChain("DEDUPVOL_REQUEST_ID"), Config: cli.StringConfig{TrimSpace: true},
		Validator: func(id string) error {
			if !requestIDPattern.MatchString(id) {
				return errors.New("a request ID has at most 128 visible ASCII characters")
			}
			return nil
		},
	}
}

// runWithRequestID gives all requests of run one ID, and adds it to an error that a node may have logged.
func runWithRequestID(ctx context.Context, command *cli.Command, run func(context.Context) error) error {
	id := cmp.Or(command.String("request-id"), rand.Text()[:16])
	err := run(client.WithRequestID(ctx, id))
	_, isResponse := errors.AsType[*client.Error](err)
	if isResponse || errors.Is(err, client.ErrOutcomeUnknown) || errors.Is(err, client.ErrNoProgress) {
		return fmt.Errorf("%w (request ID %s)", err, id)
	}
	return err
}
