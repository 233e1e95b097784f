package cli

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/client"
)

// tokenVariable has no flag, because other users can read a process's arguments.
const tokenVariable = "DEDUPVOL_TOKEN"

func newConnectionFlags() []cli.Flag {
	return []cli.Flag{
		&cli.StringFlag{
			Name: "endpoints", Usage: "comma-separated `URLS` of nodes",
			Sources: newVariableChain("DEDUPVOL_ENDPOINTS"),
		},
		&cli.StringFlag{
			Name: "token-file", Usage: "read the token from `FILE` instead of $" + tokenVariable,
			Sources: newVariableChain("DEDUPVOL_TOKEN_FILE"), TakesFile: true,
		},
		&cli.StringFlag{
			Name: "ca-file", Usage: "trust only the PEM certificates in `FILE`",
			Sources: newVariableChain("DEDUPVOL_CA_FILE"), TakesFile: true,
		},
		&cli.StringFlag{
			Name: "prefer-zone", Usage: "discover the cluster's nodes and prefer those in `ZONE`, which may be SITE or SITE/ZONE",
			Sources: newVariableChain("DEDUPVOL_PREFER_ZONE"),
		},
		&cli.DurationFlag{
			Name: "retry-timeout", Value: time.Minute, Usage: "fail a request that makes no progress for `DURATION`",
			Sources: newVariableChain("DEDUPVOL_RETRY_TIMEOUT"),
		},
		newRequestIDFlag(),
	}
}

// readEndpointConfig returns the connection settings without the token.
func readEndpointConfig(command *cli.Command) (client.Config, error) {
	config := client.Config{
		Endpoints:    strings.Fields(strings.ReplaceAll(command.String("endpoints"), ",", " ")),
		RetryTimeout: command.Duration("retry-timeout"),
	}
	if len(config.Endpoints) == 0 {
		return config,
			errors.New("no endpoints: set DEDUPVOL_ENDPOINTS or --endpoints, or source the env file of a local cluster")
	}
	if path := command.String("ca-file"); path != "" {
		certificates, err := os.ReadFile(path)
		if err != nil {
			return config, fmt.Errorf("CA file: %w", err)
		}
		config.TLS = (&tls.Config{RootCAs: x509.NewCertPool()})
		if !config.TLS.RootCAs.AppendCertsFromPEM(certificates) {
			return config, fmt.Errorf("CA file %q holds no PEM certificate", path)
		}
	}
	return config, nil
}

func readToken(command *cli.Command) (string, error) {
	token := os.Getenv(tokenVariable)
	if path := command.String("token-file"); path != "" {
		data, err := os.ReadFile(path)
		if err != nil {
			return "", fmt.Errorf("token file: %w", err)
		}
		token = strings.TrimPrefix(string(data), "\ufeff")
	}
	if strings.TrimSpace(token) == "" {
		return "", errors.New("no token: set " + tokenVariable + ", or name a file that holds one with --token-file")
	}
	return token, nil
}

func readClientConfig(command *cli.Command) (client.Config, error) {
	config, err := readEndpointConfig(command)
	if err == nil {
		config.Token, err = readToken(command)
	}
	return config, err
}

func connectClient(ctx context.Context, command *cli.Command) (*client.Client, error) {
	config, err := readClientConfig(command)
	if err != nil {
		return nil, err
	}
	remote, err := client.New(config)
	if zone := command.String("prefer-zone"); err == nil && zone != "" {
		err = remote.DiscoverEndpoints(ctx, zone)
	}
	return remote, err
}

// withClient adapts an action that needs a client.
func withClient(action func(context.Context, *cli.Command, *client.Client) error) cli.ActionFunc {
	return func(ctx context.Context, command *cli.Command) error {
		remote, err := connectClient(ctx, command)
		if err != nil {
			return err
		}
		defer remote.Close()
		return runInterruptibly(ctx, func() error {
			return runWithRequestID(ctx, command, func(ctx context.Context) error { return action(ctx, command, remote) })
		})
	}
}

// callAPI makes one client.Client.CallJSON.
func callAPI(ctx context.Context, command *cli.Command, method, route string, input, output any) error {
	return withClient(func(ctx context.Context, _ *cli.Command, remote *client.Client) error {
		return remote.CallJSON(ctx, method, route, input, output)
	})(ctx, command)
}
