// Package cli implements the dedupvol command, one file per subcommand.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/internal/core"
)

// cancellationTimeout is the time that a client command gets after a signal, to remove its temporary files.
const cancellationTimeout = 3 * time.Second

// Main runs the command line of this process and returns its exit status.
func Main() int {
	if os.Getenv("GOGC") == "" {
		tuneCollector(time.Now(), 0)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	if err := newRootCommand().Run(ctx, os.Args); err != nil {
		for line := range strings.SplitSeq(strings.TrimSuffix(err.Error(), "\n"), "\n") {
			fmt.Fprintln(os.Stderr, "dedupvol:", quoteUnprintable(line))
		}
		return getExitStatus(err)
	}
	return 0
}

// signaledExitStatus is what a shell adds to the number of the signal that has ended a program.
const signaledExitStatus = 128

// getExitStatus passes on the status of the COMMAND of mount.
func getExitStatus(err error) int {
	if exited, ok := errors.AsType[commandError](err); ok {
		if status, isUnix := exited.Sys().(syscall.WaitStatus); isUnix && status.Signaled() {
			return signaledExitStatus + int(status.Signal())
		}
		return max(exited.ExitCode(), 1)
	}
	return 1
}

// commandError is the failure of a program that the user has named.
type commandError struct{ *exec.ExitError }

// runInterruptibly abandons run if it outlasts ctx by cancellationTimeout. No context interrupts a blocked pipe.
func runInterruptibly(ctx context.Context, run func() error) error {
	result := make(chan error, 2)
	go func() { result <- run() }()
	defer context.AfterFunc(ctx, func() {
		time.AfterFunc(cancellationTimeout, func() { result <- context.Cause(ctx) })
	})()
	return <-result
}

func newRootCommand() *cli.Command {
	root := &cli.Command{
		Name: "dedupvol", Usage: "a distributed, deduplicating file volume", Version: getVersion(),
		EnableShellCompletion: true,
		ConfigureShellCompletionCommand: func(command *cli.Command) {
			command.Hidden, command.Usage = false, "print a completion script for bash, zsh, fish or pwsh"
		},
		Flags: newConnectionFlags(),
		Commands: slices.Concat(
			[]*cli.Command{
				newPutCommand(), newGetCommand(), newListCommand(), newStatCommand(),
				newRemoveCommand(), newCopyCommand(),
			},
			newMountCommands(),
			[]*cli.Command{
				newUsageCommand(), newTrashCommand(), newFindCommand(), newImageCommand(), newBackupCommand(),
				newStatusCommand(), newFsckCommand(), newNodeCommand(), newDiskCommand(), newRecoverCommand(),
				newUpgradeCommand(),
				newTokenCommand(), newOIDCCommand(), newRetentionCommand(), newQuotaCommand(), newProtectCommand(),
				newHomeCommand(),
			},
			newServerCommands(),
			[]*cli.Command{newBenchCommand(), newVersionCommand()},
		),
		ExitErrHandler: func(context.Context, *cli.Command, error) {}, // Main prints the error and exits.
	}
	_ = root.Walk(func(command *cli.Command) error {
		command.HideHelpCommand = len(command.Commands) == 0 // "help" is a valid path.
		if command.Action == nil {
			command.Action = showCommands
		} else if command.Before == nil {
			command.Before = requireArguments
		}
		if before := command.Before; before != nil {
			command.Before = func(ctx context.Context, command *cli.Command) (context.Context, error) {
				if err := rejectEmptyBooleans(command); err != nil {
					return ctx, err
				}
				return before(ctx, command)
			}
		}
		command.OnUsageError = func(_ context.Context, command *cli.Command, err error, _ bool) error {
			return fmt.Errorf("%w; see %s --help", err, command.FullName())
		}
		return nil
	})
	return root
}

// showCommands is the action of a command that only groups others.
func showCommands(_ context.Context, command *cli.Command) error {
	if command.Args().Present() {
		return fmt.Errorf("unknown command %q; see %s --help", command.Args().First(), command.FullName())
	}
	return cli.ShowSubcommandHelp(command)
}

func getVersion() string {
	return fmt.Sprintf("%s %s %s/%s", core.GetVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
}

func newVersionCommand() *cli.Command {
	return &cli.Command{
		Name: "version", Usage: "print the version",
		Action: func(_ context.Context, command *cli.Command) error {
			cli.ShowVersion(command.Root())
			return nil
		},
	}
}
