package index

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/testsupport/scripttest"
)

// All commands of the scripts name one content.
const scriptContentSize = 100

var scriptKey = EncodeKey(core.Fingerprint{1})

func TestScripts(t *testing.T) {
	scripttest.Suite{
		NewMachine:   func() *fsm.Machine { return NewMachine(MachineConfig{}).Machine },
		RunCommand:   runScriptCommand,
		DescribeRows: describeRows,
	}.RunScripts(t)
}

func runScriptCommand(s *fsm.Standalone, command scripttest.Command) (output string, err error) {
	ref, epoch, blobs := core.RefID(command.GetID("ref")), command.GetEpoch("epoch"), command.GetLocations("blobs")
	header := fsm.Header{Key: scriptKey, Epoch: epoch}
	commit := commitRequest{Size: scriptContentSize, Replicas: blobs}
	switch command.Name {
	case "lookup":
		entry, err := lookupQuery.CallStandalone(s, header, &codec.Empty{})
		return fmt.Sprint("link-epoch=", entry.LinkEpoch), err
	case "renew":
		entry, err := renewEntryCommand.CallStandalone(s, header, &codec.Empty{})
		return fmt.Sprint("link-epoch=", entry.LinkEpoch), err
	case "commit":
		header.ID = deriveCommitID(ref)
		result, err := commitCommand.CallStandalone(s, header, &commit)
		if result.HasRetiredBlob {
			return "partly listed", err
		}
		return "listed", err
	case "acquire":
		header.ID = core.CommandID(ref)
		_, err = acquireCommand.CallStandalone(s, header, &acquireRequest{Ref: ref, Commit: commit})
	case "restore":
		header.ID = core.NewID[core.CommandID]()
		_, err = restoreRefCommand.CallStandalone(s, header, &acquireRequest{Ref: ref})
	case "release":
		_, err = releaseRefCommand.CallStandalone(s, header, &ref)
	case "reclaim":
		_, err = reclaimCommand.CallStandalone(s, header, &codec.Empty{})
	case "fence":
		_, err = fenceCommand.CallStandalone(s, header, &epoch)
	case "set-replicas":
		header.ID = core.NewID[core.CommandID]()
		request := &relistRequest{
			ExpectedReplicas: command.GetLocations("expected"),
			ExpectedEncoding: getEncoding(command, "expected-fragments"),
			Replicas:         blobs, Encoding: getEncoding(command, "fragments"),
		}
		request.IsFinal = len(blobs) == 0 || len(blobs) == redundancy.MinReplicaCount && request.Encoding == nil
		_, err = relistCommand.CallStandalone(s, header, request)
	case "retire":
		node := core.NodeID(command.GetNumber("node"))
		_, err = retireCommand.CallStandalone(s, header, &retiredNodes{Nodes: []core.NodeID{node}})
	case "add-ref":
		header.ID = core.CommandID(ref)
		request := &addRefRequest{Ref: ref, Size: scriptContentSize, Replicas: blobs}
		_, err = addRefCommand.CallStandalone(s, header, request)
	case "confirm-ref":
		_, err = confirmRefCommand.CallStandalone(s, header, &ref)
	default:
		err = fmt.Errorf("unknown command %q", command.Name)
	}
	return "", err
}

// getEncoding returns an encoding with one parity fragment, or nil if command lacks the argument.
func getEncoding(command scripttest.Command, name string) *core.Encoding {
	fragments := command.GetLocations(name)
	if len(fragments) == 0 {
		return nil
	}
	return &core.Encoding{Scheme: core.Scheme{DataCount: len(fragments) - 1, ParityCount: 1}, Fragments: fragments}
}

// describeRows requires that the secondary tables agree with the entry.
func describeRows(t *testing.T, reader *fsm.Reader) (lines []string) {
	entry, exists := getEntry(reader, scriptKey)
	refs, blobs := listRowIDs(reader, refTable), scripttest.FormatLocations(entry.ListLocations())
	require.Len(t, refs, int(entry.RefCount))
	require.ElementsMatch(t, blobs, listRowIDs(reader, nodeTable))
	if classes := ListClasses(reader); entry.ClassPartition == 0 {
		require.Empty(t, classes)
	} else {
		require.Equal(t, []redundancy.Class{entry.GetClass()}, classes)
	}

	summary, unreferencedCount := fmt.Sprintf("blobs=%v refs=%v", blobs, refs), 0
	if !exists {
		summary = "no entry"
	} else if entry.RefCount == 0 {
		require.True(t, reader.Has(makeUnreferencedRow(scriptKey, &entry)))
		summary, unreferencedCount = fmt.Sprintf("%s release-epoch=%d", summary, entry.ReleaseEpoch), 1
	}
	require.Len(t, listRowIDs(reader, unreferencedTable), unreferencedCount)
	lines = append(lines, summary)
	if entry.Encoding != nil {
		lines = append(lines, fmt.Sprint("scheme: ", entry.Encoding.Scheme))
	}
	if pending := listRowIDs(reader, pendingTable); len(pending) > 0 {
		lines = append(lines, fmt.Sprint("pending refs: ", pending))
	}
	if deletions := listRowIDs(reader, fsm.OutboxTable); len(deletions) > 0 {
		lines = append(lines, fmt.Sprint("queued deletions: ", deletions))
	}
	if reader.Has(fsm.Row{Table: repairTable, Key: scriptKey}) {
		lines = append(lines, "repair requested")
	}
	return lines
}

func listRowIDs(reader *fsm.Reader, table fsm.Table) (names []string) {
	for row := range reader.Scan(fsm.Row{Table: table}) {
		names = append(names, scripttest.FormatName(row.ID[:]))
	}
	return names
}
