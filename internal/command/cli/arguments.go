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
// "NAME..." repeats. It refuses an empty required argument, as from an unset shell variable.
func requireArguments(ctx context.Context, command *cli.Command) (context.Context, error) {
	usage, count := command.ArgsUsage, command.NArg()
	maximum := len(strings.Fields(strings.ReplaceAll(usage, "-- ", "")))
	if count < maximum-strings.Count(usage, "[") || count > maximum && !strings.Contains(usage, "...") {
		return ctx, fmt.Errorf("wrong argument count %d; usage: %s [options] %s", count, command.FullName(), usage)
	}
	for index, name := range strings.Fields(usage) {
		if strings.HasPrefix(name, "[") {
			break
		}
		if command.Args().Get(index) == "" && (!command.Bool("all-paths") || name == "LOCAL") {
			return ctx, fmt.Errorf("%s is empty; see %s --help", strings.TrimSuffix(name, "..."), command.FullName())
		}
	}
	return ctx, nil
}

// rejectEmptyBooleans refuses "--flag=", which the parser reads as true.
func rejectEmptyBooleans(command *cli.Command) error {
	for _, argument := range command.Root().Args().Slice() {
		if argument == "--" {
			break
		}
		name, isEmpty := strings.CutSuffix(strings.TrimLeft(argument, "-"), "=")
		if !isEmpty || !strings.HasPrefix(argument, "-") {
			continue
		}
		if _, isBoolean := command.Value(name).(bool); isBoolean {
			return fmt.Errorf("the value of --%s is empty, expected true or false", name)
		}
	}
	return nil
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
