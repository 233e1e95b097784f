// Package scripttest runs the scripts in a package's testdata directory on one state machine, without
// Raft or a network. `go test -rewrite` records their output.
//
// A directive is one command with its arguments. Its output is the result and, if that has changed, the
// state. Besides a machine's own commands there are:
//
//	clock epoch=N          the leader's epoch from now on; 0 logs entries of format 1
//	prune floor=N [time=T] removes the recorded results below an epoch, or expired at a time
//	restart                clears the caches in memory
//	interleave             runs the lines of its input concurrently, and keeps none of the effects
//
// Each line of interleave is a sequence of commands, separated by semicolons. The output has each final
// state once, with the number of orders that end in it and the first of them.
package scripttest

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/database"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// Suite adapts a state machine to scripts.
type Suite struct {
	NewMachine func() *fsm.Machine
	// RunCommand returns the output of a command, or "" for "ok". Of an error, the class is printed.
	RunCommand func(*fsm.Standalone, Command) (string, error)
	// DescribeRows returns the lines of the state, and checks the machine's invariants.
	DescribeRows func(*testing.T, *fsm.Reader) []string
}

// RunScripts runs each script on an empty shard.
func (s Suite) RunScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		db, err := database.Open(database.Config{
			FS: vfs.NewMem(), Directory: "/db", MemTableBytes: 256 << 10,
			Logger: slog.New(slog.DiscardHandler), OnFatal: func(err error) { t.Error(err) },
		})
		require.NoError(t, err)
		defer db.Close()
		current := &script{Suite: s, t: t, db: db}
		current.replayLines(nil)
		datadriven.RunTest(t, path, current.runDirective)
	})
}

type script struct {
	Suite
	t       *testing.T
	db      *pebble.DB
	machine *fsm.Machine
	shard   *fsm.Standalone
	// history holds the commands of the directives so far.
	history []string
}

func (s *script) runDirective(_ *testing.T, directive *datadriven.TestData) string {
	if directive.Cmd == "interleave" {
		return s.runInterleavings(directive.Input)
	}
	words := []string{directive.Cmd}
	for _, argument := range directive.CmdArgs {
		words = append(words, argument.String())
	}
	line := strings.Join(words, " ")
	s.history = append(s.history, line)
	before := s.describeState()
	output := s.runLine(line)
	if after := s.describeState(); after != before {
		return output + "\n" + after
	}
	return output + " (state unchanged)"
}

// replayLines empties the shard and runs lines.
func (s *script) replayLines(lines []string) {
	require.NoError(s.t, s.db.DeleteRange([]byte{0}, []byte{0xff}, pebble.NoSync))
	s.machine = s.NewMachine()
	s.shard = fsm.NewStandalone(s.db, s.machine)
	for _, line := range lines {
		s.runLine(line)
		s.describeState() // checks the invariants
	}
}

func (s *script) runLine(line string) (output string) {
	var err error
	switch command := parseCommand(s.t, line); command.Name {
	case "clock":
		s.shard.LeaderEpoch = command.GetEpoch("epoch")
	case "restart":
		s.shard.ClearCaches()
	case "prune":
		err = s.shard.PruneResults(command.GetEpoch("floor"), core.Timestamp(command.GetNumber("time")))
	default:
		output, err = s.RunCommand(s.shard, command)
	}
	if err != nil {
		require.True(s.t, core.IsClassified(err), "%s: %v", line, err)
		return fmt.Sprint("error: ", errors.Unwrap(err))
	}
	return cmp.Or(output, "ok")
}

// describeState also requires that the shard's counters match its rows.
func (s *script) describeState() string {
	reader := s.shard.NewReader()
	var expected shard.Counters
	for row, value := range reader.Scan(fsm.Row{Table: s.machine.PrimaryTable}) {
		expected.Add(s.machine.Measure(reader, row.Key, value))
	}
	require.Equal(s.t, expected, s.shard.GetCounters())
	epochs := fmt.Sprintf("  floor=%d logged-epoch=%d", reader.Floor(), reader.LoggedEpoch())
	return strings.Join(append([]string{epochs}, s.DescribeRows(s.t, reader)...), "\n  ")
}

func (s *script) runInterleavings(input string) string {
	var sequences [][]string
	for line := range strings.SplitSeq(input, "\n") {
		sequences = append(sequences, strings.Split(line, "; "))
	}
	var states []string
	ordersByState := map[string][][]string{}
	for _, order := range listInterleavings(sequences) {
		s.replayLines(slices.Concat(s.history, order))
		state := s.describeState()
		if ordersByState[state] == nil {
			states = append(states, state)
		}
		ordersByState[state] = append(ordersByState[state], order)
	}
	s.replayLines(s.history)
	var output strings.Builder
	for _, state := range states {
		orders := ordersByState[state]
		fmt.Fprintf(&output, "orders: %d, such as", len(orders))
		for _, line := range orders[0] {
			fmt.Fprint(&output, " ", parseCommand(s.t, line).formatSummary())
		}
		fmt.Fprintf(&output, "\n%s\n", state)
	}
	return output.String()
}

// listInterleavings returns all merges of sequences that keep the order within each.
func listInterleavings(sequences [][]string) (orders [][]string) {
	for index, sequence := range sequences {
		if len(sequence) == 0 {
			continue
		}
		remaining := slices.Clone(sequences)
		remaining[index] = sequence[1:]
		for _, suffix := range listInterleavings(remaining) {
			orders = append(orders, slices.Concat(sequence[:1], suffix))
		}
	}
	if orders == nil {
		return [][]string{nil}
	}
	return orders
}
