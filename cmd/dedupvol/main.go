// Command dedupvol is the server and the command-line client of the deduplicating file volume.
package main

import (
	"os"

	"github.com/wutong-build/dedupvol/internal/command/cli"
)

func main() { os.Exit(cli.Main()) }
