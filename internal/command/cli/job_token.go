package cli

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/client"
)

const maxJWTBytes = 32 << 10

func newDeriveCommand() *cli.Command {
	return &cli.Command{
		Name: "derive", Usage: "print a short-lived token with at most this token's grants and lifetime",
		Action:                    withClient(deriveToken),
		DisableSliceFlagSeparator: true,
		Flags: []cli.Flag{
			&cli.StringFlag{Name: "ttl", Required: true, Usage: "lifetime as an `AGE` such as 90m or 2d"},
			&cli.StringSliceFlag{
				Name: "allow", Required: true,
				Usage: "permit `GRANTS:PREFIX`, such as read,write:builds/7/, or GRANTS on all paths",
			},
			newNonEmptyFlag("name", "label the token with `NAME` in logs (default: this token's name)"),
			newJSONFlag(),
		},
	}
}

func newExchangeCommand() *cli.Command {
	return &cli.Command{
		Name: "exchange", Usage: "print a short-lived token for the OIDC token on standard input",
		Action: exchangeToken,
		Flags: []cli.Flag{
			newNonEmptyFlag("rule", "use the OIDC rule `NAME`, if the token matches several"),
			newNonEmptyFlag("ttl", "lifetime as an `AGE` such as 20m (default: the rule's maximum)"),
			newJSONFlag(),
		},
	}
}

func deriveToken(ctx context.Context, command *cli.Command, remote *client.Client) error {
	ttl, err := parseTTL(command)
	if err != nil {
		return err
	}
	token, err := remote.DeriveToken(ctx, command.String("name"), ttl, command.StringSlice("allow")...)
	if err != nil {
		return err
	}
	return printJobToken(command, token)
}

func exchangeToken(ctx context.Context, command *cli.Command) error {
	ttl, err := parseTTL(command)
	if err != nil {
		return err
	}
	config, err := readEndpointConfig(command)
	if err != nil {
		return err
	}
	input, err := io.ReadAll(io.LimitReader(command.Root().Reader, maxJWTBytes+1))
	if err != nil {
		return fmt.Errorf("read the JWT: %w", err)
	}
	jwt := strings.TrimSpace(strings.TrimPrefix(string(input), "\ufeff"))
	if jwt == "" || len(input) > maxJWTBytes {
		return fmt.Errorf("standard input must hold a JWT of 1 to %d bytes", maxJWTBytes)
	}
	remote, err := client.New(config)
	if err != nil {
		return err
	}
	defer remote.Close()
	token, err := remote.ExchangeToken(ctx, jwt, command.String("rule"), ttl)
	if err != nil {
		return err
	}
	return printJobToken(command, token)
}

// parseTTL returns zero if --ttl is absent.
func parseTTL(command *cli.Command) (time.Duration, error) {
	ttl, err := model.ParseDuration(command.String("ttl"))
	if command.IsSet("ttl") && (err != nil || time.Duration(ttl) < time.Second) {
		return 0, fmt.Errorf("--ttl %q is not a duration of at least 1s, such as 90m, 12h or 2d", command.String("ttl"))
	}
	return time.Duration(ttl), nil
}

func printJobToken(command *cli.Command, token client.Token) error {
	return printValue(command, token, func(w io.Writer) { fmt.Fprintln(w, token.Bearer) })
}
