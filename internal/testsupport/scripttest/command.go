package scripttest

import (
	"bytes"
	"cmp"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

// Command is one line of a script. An absent argument has the zero value.
type Command struct {
	Name      string
	t         *testing.T
	arguments map[string][]string
}

func parseCommand(t *testing.T, line string) Command {
	name, arguments, err := datadriven.ParseLine(line)
	require.NoError(t, err)
	command := Command{Name: name, t: t, arguments: map[string][]string{}}
	for _, argument := range arguments {
		command.arguments[argument.Key] = argument.Vals
	}
	return command
}

func (c Command) formatSummary() string { return c.Name + "(" + c.GetString("ref") + ")" }

// HasFlag reports whether the command has the argument key.
func (c Command) HasFlag(key string) bool {
	_, exists := c.arguments[key]
	return exists
}

// GetStrings returns the values of key=(A, B).
func (c Command) GetStrings(key string) []string { return c.arguments[key] }

// GetString returns the value of key=A.
func (c Command) GetString(key string) string { return strings.Join(c.arguments[key], ",") }

// GetNumber returns the value of key=N.
func (c Command) GetNumber(key string) int64 { return c.parseNumber(cmp.Or(c.GetString(key), "0")) }

// GetEpoch is GetNumber for an epoch.
func (c Command) GetEpoch(key string) core.Epoch { return core.Epoch(c.GetNumber(key)) }

// GetID returns an ID that FormatName turns back into the value of key.
func (c Command) GetID(key string) (id [16]byte) {
	copy(id[:], c.GetString(key))
	return id
}

// GetLocations returns the values of key=(a1, a2). Each is a blob's ID, and after its letter its node.
func (c Command) GetLocations(key string) (locations []core.Location) {
	for _, name := range c.arguments[key] {
		location := core.Location{Node: core.NodeID(c.parseNumber(name[1:]))}
		copy(location.Blob[:], name)
		locations = append(locations, location)
	}
	return locations
}

func (c Command) parseNumber(text string) int64 {
	number, err := strconv.ParseInt(text, 10, 64)
	require.NoError(c.t, err, "argument of %s", c.Name)
	return number
}

// FormatName returns the name from which a script made an ID or a fingerprint.
func FormatName(id []byte) string { return string(bytes.TrimRight(id, "\x00")) }

// FormatLocations is the inverse of GetLocations.
func FormatLocations(locations []core.Location) (names []string) {
	for _, location := range locations {
		names = append(names, FormatName(location.Blob[:]))
	}
	return names
}
