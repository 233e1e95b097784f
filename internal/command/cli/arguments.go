package cli

import (
	"context"
	"fmt"
	"math"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/urfave/cli/v3"
)

// requireArguments checks the argument count against ArgsUsage, in which "[NAME]" is optional and
// "NAME..." repeats.
func requireArguments(ctx context.Context, command *cli.Command) (context.Context, error) {
	usage, count := command.ArgsUsage, command.NArg()
	maximum := len(strings.Fields(strings.ReplaceAll(usage, "-- ", "")))
	if count < maximum-strings.Count(usage, "[") || count > maximum && !strings.Contains(usage, "...") {
		return ctx, fmt.Errorf("wrong argument count %d; usage: %s [options] %s", count, command.FullName(), usage)
	}
	return ctx, nil
}

// newNonEmptyFlag returns a flag that an unset shell variable must not turn off.
func newNonEmptyFlag(name, usage string) cli.Flag {
	return &cli.StringFlag{Name: name, Usage: usage, Validator: func(value string) error {
		if value == "" {
			return fmt.Errorf("--%s is empty", name)
		}
		return nil
	}}
}

// parseSize decodes text, the value of the flag or argument name.
func parseSize(name, text string) (int64, error) {
	size, err := humanize.ParseBytes(text)
	// The parser drops commas, so it would read a decimal comma as a factor of ten.
	if err != nil || size > math.MaxInt64 || strings.Contains(text, ",") {
		return 0, fmt.Errorf("%s %q is not a size such as 512MiB or 1.5TB", name, text)
	}
	return int64(size), nil
}
