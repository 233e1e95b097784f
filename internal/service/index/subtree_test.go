package index

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/testsupport/scripttest"
)

func TestSubtreeScripts(t *testing.T) {
	t.Chdir("subtree_scripts")
	scripttest.Suite{
		NewMachine: func() *fsm.Machine { return NewMachine(MachineConfig{}).Machine },
		RunCommand: runSubtreeCommand, DescribeRows: describeSubtree,
	}.RunScripts(t)
}

func runSubtreeCommand(s *fsm.Standalone, command scripttest.Command) (output string, err error) {
	ref, header := core.RefID(command.GetID("ref")), fsm.Header{Key: scriptKey, Epoch: command.GetEpoch("epoch")}
	switch command.Name {
	case "lookup-subtree":
		subtree, err := subtreeQuery.CallStandalone(s, header, &codec.Empty{})
		return fmt.Sprint("evidence-epoch=", subtree.ReleaseEpoch), err
	case "renew-subtree":
		subtree, err := renewSubtreeCommand.CallStandalone(s, header, &codec.Empty{})
		return fmt.Sprint("evidence-epoch=", subtree.ReleaseEpoch), err
	case "acquire-subtree":
		header.ID = core.CommandID(ref)
		request := &acquireSubtreeRequest{Ref: ref, IsRoot: command.HasFlag("root"), List: command.GetID("list")}
		_, err = acquireSubtreeCommand.CallStandalone(s, header, request)
	case "release-subtree":
		_, err = releaseSubtreeCommand.CallStandalone(s, header, &ref)
	case "reclaim-subtree":
		_, err = reclaimSubtreeCommand.CallStandalone(s, header, &codec.Empty{})
	default:
		return runScriptCommand(s, command)
	}
	return "", err
}

// describeSubtree requires that the secondary tables agree with the subtree, and that its list is not dropped.
func describeSubtree(t *testing.T, reader *fsm.Reader) []string {
	subtree, exists := getSubtree(reader, scriptKey)
	refs, drops := listRowIDs(reader, subtreeRefTable), listRowIDs(reader, dropTable)
	list := scripttest.FormatName(subtree.List[:])
	require.Len(t, refs, int(subtree.RefCount))
	require.NotContains(t, drops, list)
	if exists && subtree.RefCount == 0 {
		require.True(t, reader.Has(makeUnreferencedSubtreeRow(scriptKey, &subtree)))
		require.Len(t, listRowIDs(reader, unreferencedSubtreeTable), 1)
	} else {
		require.Empty(t, listRowIDs(reader, unreferencedSubtreeTable))
	}
	summary := "no subtree"
	if exists {
		summary = fmt.Sprintf("list=%q refs=%v release-epoch=%d", list, refs, subtree.ReleaseEpoch)
	}
	return []string{fmt.Sprintf("%s drops=%v", summary, drops)}
}
