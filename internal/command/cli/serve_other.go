//go:build !linux

package cli

import "github.com/urfave/cli/v3"

// newServerCommands returns no commands, because nodes run only on Linux.
func newServerCommands() []*cli.Command { return nil }

func newMountCommands() []*cli.Command { return nil }

func newPeerTokenCommands() []*cli.Command { return nil }

func newPeerRecoverCommands() []*cli.Command { return nil }

func growDescriptorTable() {}
