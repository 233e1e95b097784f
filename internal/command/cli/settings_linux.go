package cli

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/urfave/cli/v3"
	"go.yaml.in/yaml/v3"
)

// A setting is a flag that an environment variable or the configuration file can also set.

func newVariableSource(name string) cli.ValueSourceChain {
	return newVariableChain("DEDUPVOL_" + strings.ToUpper(strings.ReplaceAll(name, "-", "_")))
}

func newStringSetting(name, value string, destination *string, usage string) cli.Flag {
	return &cli.StringFlag{
		Name: name, Value: value, Destination: destination, Usage: usage, Sources: newVariableSource(name),
		Config: cli.StringConfig{TrimSpace: true},
	}
}

func newDurationSetting(name string, value, minimum time.Duration, destination *time.Duration, usage string) cli.Flag {
	return &cli.DurationFlag{
		Name: name, Value: value, Destination: destination, Usage: usage, Sources: newVariableSource(name),
		Validator: requireMinimum(minimum),
	}
}

func newCountSetting(name string, value, minimum int, destination *int, usage string) cli.Flag {
	return &cli.IntFlag{
		Name: name, Value: value, Destination: destination, Usage: usage, Sources: newVariableSource(name),
		Validator: requireMinimum(minimum), Config: cli.IntegerConfig{Base: 10},
	}
}

func requireMinimum[T int | time.Duration](minimum T) func(T) error {
	return func(value T) error {
		if value < minimum {
			return fmt.Errorf("the minimum is %v", minimum)
		}
		return nil
	}
}

// applyConfigFile sets the flags that neither the command line nor the environment has set.
func applyConfigFile(command *cli.Command, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	decoder := yaml.NewDecoder(file)
	var settings map[string]yaml.Node
	if err := decoder.Decode(&settings); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if err := decoder.Decode(new(yaml.Node)); !errors.Is(err, io.EOF) {
		return errors.Join(errors.New("the file continues after its first YAML document"), err)
	}
	isSeen := map[string]bool{}
	for _, key := range slices.Sorted(maps.Keys(settings)) {
		name, value := strings.ToLower(strings.ReplaceAll(key, "_", "-")), settings[key]
		isSetting := name != "config" && name != "help" && slices.ContainsFunc(command.Flags, func(flag cli.Flag) bool {
			return flag.Names()[0] == name
		})
		switch {
		case !isSetting:
			err = errors.New("unknown key; `dedupvol serve --help` lists the keys")
		case isSeen[name]:
			err = errors.New("duplicate key")
		case !command.IsSet(name):
			err = applySetting(command, name, &value)
		}
		if isSeen[name] = true; err != nil {
			return fmt.Errorf("line %d: %q: %w", value.Line, key, err)
		}
	}
	return nil
}

func applySetting(command *cli.Command, name string, value *yaml.Node) error {
	texts := make([]string, 1)
	var err error
	switch _, isList := command.Value(name).([]string); {
	case value.ShortTag() == "!!null":
		return nil
	case isList && value.Kind == yaml.SequenceNode:
		err = value.Decode(&texts)
	default:
		err = value.Decode(&texts[0])
	}
	for _, text := range texts {
		if err == nil {
			err = command.Set(name, text)
		}
	}
	return err
}
