package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path"
	"strings"

	"github.com/urfave/cli/v3"
)

// drainableKind describes nodes or disks, which have the same commands to drain and remove them.
type drainableKind struct {
	noun, argumentHelp string
	// hasZones means that --zone and --site can take the place of the arguments.
	hasZones bool
	// resolveRoutes returns the route of each item that the arguments name. A route ends with the item's ID.
	resolveRoutes func(context.Context, *cli.Command) ([]string, error)
}

func (k drainableKind) newDrainCommand() *cli.Command {
	drain := &cli.Command{
		Name: "drain", Usage: "move all data off " + k.noun + "s",
		ArgsUsage: strings.ToUpper(k.noun) + "...", Description: k.argumentHelp,
		Flags: []cli.Flag{&cli.BoolFlag{Name: "cancel", Usage: "let the " + k.noun + "s take data again"}},
		Action: func(ctx context.Context, command *cli.Command) error {
			if command.Bool("cancel") {
				return k.changeRoles(ctx, command, http.MethodDelete, "/drain", "is active")
			}
			result := "is draining; `dedupvol " + k.noun + " ls` shows what it still holds"
			return k.changeRoles(ctx, command, http.MethodPut, "/drain", result)
		},
	}
	if k.hasZones {
		drain.ArgsUsage, drain.Flags = "["+drain.ArgsUsage+"]", append(drain.Flags, newZoneFlag(), newSiteFlag())
	}
	return drain
}

func (k drainableKind) newRemoveCommand(usage string) *cli.Command {
	return &cli.Command{
		Name: "remove", Usage: usage, ArgsUsage: strings.ToUpper(k.noun) + "...", Description: k.argumentHelp,
		Action: func(ctx context.Context, command *cli.Command) error {
			return k.changeRoles(ctx, command, http.MethodDelete, "", "is removed")
		},
	}
}

func (k drainableKind) changeRoles(ctx context.Context, command *cli.Command, method, suffix, result string) error {
	routes, err := k.resolveRoutes(ctx, command)
	for _, route := range routes {
		if callErr := callAPI(ctx, command, method, route+suffix, nil, nil); callErr != nil {
			err = errors.Join(err, callErr)
			continue
		}
		fmt.Fprintln(command.Root().Writer, strings.ToUpper(k.noun[:1])+k.noun[1:], path.Base(route), result)
	}
	return err
}
