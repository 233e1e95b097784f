package namespace

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/database"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/scripttest"
)

const testGroup = shard.Key(core.HiddenPrefix + "tree/group")

const testLifetime = 12

func newTreeMachine() *fsm.Machine { return NewMachine(MachineConfig{}).Machine }

func TestTreeScripts(t *testing.T) {
	t.Chdir("tree_scripts")
	scripttest.Suite{NewMachine: newTreeMachine, RunCommand: runTreeCommand, DescribeRows: describeGroup}.RunScripts(t)
}

// newItem returns a node whose list has the ID name.
func newItem(name string, files, replacedNodes []string) StagedItem {
	item := StagedItem{Hold: Hold{Target: Target{Fingerprint: makeFingerprint(name), IsSubtree: true}}}
	copy(item.List[:], name)
	for _, file := range files {
		item.Children = append(item.Children, Target{Fingerprint: makeFingerprint(file)})
	}
	for _, node := range replacedNodes {
		item.ReplacedNodes = append(item.ReplacedNodes, makeFingerprint(node))
	}
	return item
}

// runTreeCommand takes the name of a node and of its list from the argument ref.
func runTreeCommand(s *fsm.Standalone, command scripttest.Command) (output string, err error) {
	header := fsm.Header{Key: testGroup, ID: command.GetID("id"), Epoch: command.GetEpoch("epoch")}
	lease := uint64(command.GetNumber("lease"))
	item := newItem(command.GetString("ref"), command.GetStrings("files"), command.GetStrings("replaces"))
	switch command.Name {
	case "open":
		_, err = openLeaseCommand.CallStandalone(s, header, &stageRequest{Lease: lease, Lifetime: testLifetime})
	case "stage":
		_, err = stageCommand.CallStandalone(s, header,
			&stageRequest{Lease: lease, Lifetime: testLifetime, Items: []StagedItem{item}})
	case "close":
		request := &closeLeaseRequest{Lease: lease, MaxExpires: command.GetEpoch("max-expires")}
		_, err = closeLeaseCommand.CallStandalone(s, header, request)
	case "deliver":
		err = TreeAcquisitions.AcknowledgeStandalone(s, testGroup, makeHoldRow(testGroup, lease, &item).ID)
	case "drop":
		_, err = dropListCommand.CallStandalone(s, header, &item.List)
	default:
		return runScriptCommand(s, command)
	}
	return "", err
}

func scanRecords[Value any, Pointer interface {
	*Value
	UnmarshalMsg([]byte) ([]byte, error)
}](t *testing.T, reader *fsm.Reader, table fsm.Table) (records []fsm.Record[Value]) {
	for row, data := range reader.Scan(fsm.Row{Table: table}) {
		record := fsm.Record[Value]{Row: row}
		_, err := Pointer(&record.Value).UnmarshalMsg(data)
		require.NoError(t, err)
		records = append(records, record)
	}
	return records
}

func formatTarget(target Target) string { return scripttest.FormatName(target.Fingerprint[:]) }

// listUsedFiles returns the children of each list that is not dropped. It requires that the use counts are right, and
// that no used ref is released.
func listUsedFiles(t *testing.T, reader *fsm.Reader) map[string][]string {
	files, expectedCounts, counts := map[string][]string{}, map[core.RefID]int64{}, map[core.RefID]int64{}
	for _, record := range scanRecords[ChildList](t, reader, listTable) {
		list, own := record.Value, Loan{Lender: record.ID}
		require.LessOrEqual(t, len(list.Loans), maxLenderCount)
		for position, ref := range list.Refs {
			if own.Positions = append(own.Positions, byte(position)); ref.UseCount != 0 {
				counts[deriveRefID(record.ID, position)] = ref.UseCount
				require.Nil(t, TreeReleases.Get(reader, testGroup, deriveRefID(record.ID, position)))
			}
		}
		if list.IsDropped {
			continue
		}
		name := scripttest.FormatName(record.ID[:])
		for _, loan := range append(list.Loans, own) {
			lender, _ := getList(reader, testGroup, loan.Lender)
			for _, position := range loan.Positions {
				expectedCounts[deriveRefID(loan.Lender, int(position))]++
				files[name] = append(files[name], formatTarget(lender.Refs[position].Target))
			}
		}
	}
	require.Equal(t, expectedCounts, counts)
	return files
}

// describeGroup also requires that each hold has a lease, and each lease an expiry.
func describeGroup(t *testing.T, reader *fsm.Reader) (lines []string) {
	leases := scanRecords[Lease](t, reader, leaseTable)
	require.Len(t, slices.Collect(func(yield func(fsm.Row) bool) {
		for row := range reader.Scan(fsm.Row{Table: leaseExpiryTable}) {
			yield(row)
		}
	}), len(leases))
	holdCount := 0
	for _, lease := range leases {
		id := binary.BigEndian.Uint64(lease.ID[:])
		require.True(t, reader.Has(makeLeaseExpiryRow(testGroup, id, lease.Value)))
		holds, _ := listHolds(reader, testGroup, id)
		var names []string
		for _, hold := range holds {
			names, holdCount = append(names, formatTarget(hold.Value.Target)), holdCount+1
		}
		lines = append(lines, fmt.Sprintf("lease %d: holds=%v", id, names))
	}
	require.Len(t, scanRecords[Hold](t, reader, holdTable), holdCount)
	files := listUsedFiles(t, reader)
	for _, list := range scanRecords[ChildList](t, reader, listTable) {
		name, counts := scripttest.FormatName(list.ID[:]), []string{}
		for _, ref := range list.Value.Refs {
			counts = append(counts, fmt.Sprintf("%s:%d", formatTarget(ref.Target), ref.UseCount))
		}
		lines = append(lines, fmt.Sprintf("list %s: uses=%v owns=%v", name, files[name], counts))
	}
	for _, queued := range scanRecords[TreeAcquisition](t, reader, treeAcquisitionTable) {
		lines = append(lines, fmt.Sprintf("acquisition of %s: epoch=%d", formatTarget(queued.Value.Target), queued.Value.Epoch))
	}
	for _, queued := range scanRecords[TreeRelease](t, reader, treeReleaseTable) {
		lines = append(lines, fmt.Sprintf("release of %s: epoch=%d ready=%t",
			formatTarget(queued.Value.Target), queued.Value.Epoch, isTreeRefAcquired(reader, queued.Row)))
	}
	return lines
}

// newGroup returns a shard with lease 1.
func newGroup(t *testing.T) *fsm.Standalone {
	db, err := database.Open(database.Config{FS: vfs.NewMem(), Directory: "/db", Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	s := fsm.NewStandalone(db, newTreeMachine())
	_, err = openLeaseCommand.CallStandalone(s, fsm.Header{Key: testGroup}, &stageRequest{Lease: 1, Lifetime: testLifetime})
	require.NoError(t, err)
	return s
}

func TestVersionsKeepExactlyTheirFilesAndReleaseEachRefOnce(t *testing.T) {
	for seed := range uint64(5) {
		random, s, header := rand.New(rand.NewPCG(seed, 0)), newGroup(t), fsm.Header{Key: testGroup}
		files, expected := strings.Split("abcdefghijklmnopqrst", ""), map[string][]string{}
		var liveNames []string
		dropVersion := func(index int) {
			_, err := dropListCommand.CallStandalone(s, header, new(newItem(liveNames[index], nil, nil).List))
			require.NoError(t, err)
			delete(expected, liveNames[index])
			liveNames = slices.Delete(liveNames, index, index+1)
		}
		const versionCount = 60
		ownedCount := 0
		for version := range versionCount {
			name := "v" + strconv.Itoa(version)
			files[random.IntN(len(files))] = "file" + name
			item := newItem(name, files, liveNames[max(len(liveNames)-1, 0):])
			_, err := stageCommand.CallStandalone(s, header,
				&stageRequest{Lease: 1, Lifetime: testLifetime, Items: []StagedItem{item}})
			require.NoError(t, err)
			require.NoError(t, TreeAcquisitions.AcknowledgeStandalone(s, testGroup, makeHoldRow(testGroup, 1, &item).ID))
			list, _ := getList(s.NewReader(), testGroup, item.List)
			ownedCount += len(list.Refs)
			expected[name], liveNames = slices.Clone(files), append(liveNames, name)
			if len(liveNames) > 3 {
				dropVersion(random.IntN(len(liveNames)))
			}
			used := listUsedFiles(t, s.NewReader())
			lists := scanRecords[ChildList](t, s.NewReader(), listTable)
			require.Empty(t, FindWrongUseCounts(lists))
			lists[0].Value.Refs[0].UseCount++
			require.Equal(t, []core.RefID{deriveRefID(lists[0].ID, 0)}, FindWrongUseCounts(lists))
			require.Len(t, used, len(expected))
			for name := range expected {
				require.ElementsMatch(t, expected[name], used[name], "seed %d", seed)
			}
		}
		require.Less(t, ownedCount, versionCount*len(files)/4, "too few refs were borrowed")
		for len(liveNames) > 0 {
			dropVersion(0)
		}
		require.Empty(t, scanRecords[ChildList](t, s.NewReader(), listTable))
		require.Empty(t, scanRecords[listCount](t, s.NewReader(), listCountTable))
		require.Empty(t, scanRecords[core.RefID](t, s.NewReader(), newestListTable))
		require.Len(t, scanRecords[TreeRelease](t, s.NewReader(), treeReleaseTable), ownedCount)
	}
}

func TestLeaseWithManyHoldsClosesInSteps(t *testing.T) {
	s, header, request := newGroup(t), fsm.Header{Key: testGroup}, &stageRequest{Lease: 1, Lifetime: testLifetime}
	for index := range maxClosedHoldCount + 1 {
		hold := Hold{Target: Target{Fingerprint: makeFingerprint(strconv.Itoa(index))}}
		request.Items = append(request.Items, StagedItem{Hold: hold})
	}
	_, err := stageCommand.CallStandalone(s, header, request)
	require.NoError(t, err)
	for _, expectedCount := range []int{1, 0} {
		_, err = closeLeaseCommand.CallStandalone(s, header, &closeLeaseRequest{Lease: 1})
		require.NoError(t, err)
		require.Len(t, scanRecords[Hold](t, s.NewReader(), holdTable), expectedCount)
		require.Equal(t, expectedCount > 0, s.NewReader().Has(makeLeaseExpiryRow(testGroup, 1, Lease{})))
		_, err = stageCommand.CallStandalone(s, header, request)
		require.ErrorIs(t, err, core.ErrNotFound)
	}
	require.Len(t, scanRecords[TreeRelease](t, s.NewReader(), treeReleaseTable), len(request.Items))
}

func TestFullGroupTakesNoNewLease(t *testing.T) {
	s, header := newGroup(t), fsm.Header{Key: testGroup}
	request := &stageRequest{Lease: 1, Lifetime: testLifetime}
	for position, expectedErr := range []error{nil, core.ErrTooLarge, core.ErrTooLarge} {
		request.Items = []StagedItem{newItem(strconv.Itoa(position), []string{"x"}, nil)}
		_, err := stageCommand.CallStandalone(s, header, request)
		require.NoError(t, err, "an open lease continues")
		_, err = openLeaseCommand.CallStandalone(s, header,
			&stageRequest{Lease: uint64(2 + position), Lifetime: testLifetime, MaxListCount: 2})
		require.ErrorIs(t, err, expectedErr)
	}
}
