package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"

	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/command/mount"
)

const (
	// prefetchListHeader begins a prefetch list, so that a wrong path overwrites no other file. A NUL ends each path in it.
	prefetchListHeader  = "dedupvol prefetch list 1\x00"
	maxPrefetchListSize = 64 << 20
)

func newMountCommands() []*cli.Command {
	return []*cli.Command{{
		Name: "mount", Usage: "mount a tree read-only, and download its files as they are read",
		ArgsUsage:   "PATH DIRECTORY [-- COMMAND...]",
		Description: "It runs until COMMAND ends, DIRECTORY is unmounted, or a signal arrives. PATH may be TREE/MEMBER.",
		Flags: append(newCacheFlags(), newParallelFlag(defaultParallelism),
			newNonEmptyFlag("prefetch-list", "download the files in the list at `PATH` at once, and finally store there what was read"),
			&cli.BoolFlag{Name: "allow-other", Usage: "give other users the access that the modes grant"},
		),
		Action: withClient(func(ctx context.Context, command *cli.Command, remote *client.Client) error {
			return runInsideTree(ctx, command, remote, runMount, fmt.Errorf("%q is not a tree that the token can read", command.Args().First()))
		}),
	}}
}

func runMount(ctx context.Context, command *cli.Command, remote *client.Client, part treePart) error {
	if command.String("cache-dir") == "" { // The prefetch needs a cache.
		directory, err := os.MkdirTemp("", "dedupvol-cache-")
		if err == nil {
			defer os.RemoveAll(directory)
			err = command.Set("cache-dir", directory)
		}
		if err != nil {
			return err
		}
	}
	warn := func(err error) { fmt.Fprintln(command.Root().ErrWriter, "dedupvol:", quoteUnprintable(err.Error())) }
	listPath := command.String("prefetch-list")
	prefetch, err := readPrefetchList(ctx, remote, listPath)
	if err != nil {
		return err
	}
	return useTreePart(ctx, command, remote, part, func(opened openedPart) error {
		mounted, err := mount.Start(ctx, opened.Tree, command.Args().Get(1), mount.Options{
			Part: opened.path, Prefetch: prefetch, AllowsOtherUsers: command.Bool("allow-other"), OnError: warn,
		})
		if err != nil {
			return err
		}
		err = errors.Join(waitForMountEnd(ctx, command, mounted), mounted.Stop())
		names := mounted.ListRead()
		isComplete := err == nil && len(names) > 0 || len(names) > len(prefetch) // A failed job may have ended early.
		if listPath != "" && isComplete && !slices.Equal(names, prefetch) {
			list := strings.NewReader(prefetchListHeader + strings.Join(names, "\x00"))
			if _, err := remote.Put(context.WithoutCancel(ctx), listPath, list, nil); err != nil {
				warn(err) // The job's token may be read-only.
			}
		}
		return err
	})
}

// readPrefetchList returns nil if path is empty or absent.
func readPrefetchList(ctx context.Context, remote *client.Client, path string) ([]string, error) {
	if path == "" {
		return nil, nil
	}
	reader, err := remote.Get(ctx, path, nil)
	if errors.Is(err, client.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer reader.Close()
	data, err := io.ReadAll(io.LimitReader(reader, maxPrefetchListSize))
	names, isList := bytes.CutPrefix(data, []byte(prefetchListHeader))
	if err == nil && !isList {
		return nil, fmt.Errorf("%q is not a prefetch list", path)
	}
	return strings.Split(string(names), "\x00"), err
}

func waitForMountEnd(ctx context.Context, command *cli.Command, mounted *mount.Mount) error {
	if arguments := command.Args().Slice()[2:]; len(arguments) > 0 {
		// This process would deadlock if it waited for the start of a program that it has to serve.
		child := exec.CommandContext(ctx, "/bin/sh", append([]string{"-c", `exec "$@"`, "sh"}, arguments...)...)
		child.Stdin, child.Stdout, child.Stderr = command.Root().Reader, command.Root().Writer, command.Root().ErrWriter
		child.Cancel, child.WaitDelay = func() error { return child.Process.Signal(syscall.SIGTERM) }, cancellationTimeout/3
		err := child.Run()
		if exited, ok := errors.AsType[*exec.ExitError](err); ok {
			return fmt.Errorf("%s: %w", arguments[0], commandError{exited})
		}
		return err
	}
	fmt.Fprintf(command.Root().ErrWriter, "mounted %q\n", command.Args().Get(1))
	select {
	case <-ctx.Done():
	case <-mounted.Done():
	}
	return nil
}
