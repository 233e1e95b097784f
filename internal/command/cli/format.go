package cli

import (
	"github.com/dustin/go-humanize"
	"github.com/urfave/cli/v3"
)

func newJSONFlag() cli.Flag { return &cli.BoolFlag{Name: "json", Usage: "print JSON"} }

func formatSize(byteCount int64) string { return humanize.IBytes(uint64(max(byteCount, 0))) }
