package namespace

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// A directory's creation is the time since which it has had files. A delete must not raise that, also before any rule counts
// the directory. Each delete therefore records the file's lifetime for its parent directory, and deleted_creation_lift.go
// passes the rows of emptied directories on to their ancestors.

//go:generate go tool msgp -file deleted_creation.go -o deleted_creation_gen.go -io=false -tests=false -unexported
//msgp:vartuple lifetime deletedCreation deletedCreationsResponse liftRequest
//msgp:ignore directoryHistory

const (
	// deletedCreationTable maps the result of makeDirectoryRow to a deletedCreation.
	deletedCreationTable = 18 | fsm.WithID
	// liftQueueTable has an empty row for each of those whose directory may be empty.
	liftQueueTable = 19 | fsm.WithID
	// maxLifetimeCount bounds deletedCreation.Lifetimes.
	maxLifetimeCount = 8
)

// deletedCreationsQuery covers the keys from the operation's up to that of the request.
var deletedCreationsQuery = fsm.NewQuery[shard.Key, deletedCreationsResponse](shard.Namespace, 90).RequireVersion(core.Version5)

// lifetime lasts from a core.File.GetCreated to a delete.
type lifetime struct{ Start, End core.Timestamp }

// deletedCreation describes the deleted files of a directory. The zero value describes none.
type deletedCreation struct {
	// Lifetimes covers those of the files. They are disjoint, and the latest is first.
	Lifetimes []lifetime
	// DirectoryLength is the length of the directory's path, without a stripe.
	DirectoryLength int
}

// deletedCreationsResponse describes a shard's part of a range.
type deletedCreationsResponse struct {
	// Deleted has one item for each DirectoryLength.
	Deleted  []deletedCreation
	HasLinks bool
	ShardEnd shard.Key
}

// liftRequest takes a row that still equals Expected, and merges it into that of the ancestor of DirectoryLength.
type liftRequest struct {
	Expected deletedCreation
	// DirectoryLength is zero if all ancestors are empty.
	DirectoryLength int
	// StaysQueued means that the last delete in the ancestor might not find its row: the ancestor has links only in other
	// shards, or it starts in another, so that a merge would change the row's key.
	StaysQueued bool
}

// addLifetimes keeps the invariants of d.Lifetimes. It joins the oldest ones if there are too many, which can only lower a
// creation.
func (d *deletedCreation) addLifetimes(added []lifetime) {
	all := slices.Concat(d.Lifetimes, added)
	slices.SortFunc(all, func(a, b lifetime) int { return cmp.Compare(b.End, a.End) })
	d.Lifetimes = nil
	for _, next := range all {
		last := len(d.Lifetimes) - 1
		if last < 0 || next.End < d.Lifetimes[last].Start && len(d.Lifetimes) < maxLifetimeCount {
			d.Lifetimes = append(d.Lifetimes, next)
		} else {
			d.Lifetimes[last].Start = min(d.Lifetimes[last].Start, next.Start)
		}
	}
}

// getLastDelete returns zero if d describes no file.
func (d *deletedCreation) getLastDelete() core.Timestamp {
	if len(d.Lifetimes) == 0 {
		return 0
	}
	return d.Lifetimes[0].End
}

// findCreation returns the time since which the directory has had files, if its oldest one has the creation remaining.
func (d *deletedCreation) findCreation(remaining core.Timestamp) core.Timestamp {
	for _, next := range d.Lifetimes {
		if next.End >= remaining {
			remaining = min(remaining, next.Start)
		}
	}
	return remaining
}

// getStoredDirectory returns the stripe of key and the first directoryLength bytes of its path.
func getStoredDirectory(key shard.Key, directoryLength int) core.Path {
	return core.Path(key[:len(core.Path(key).GetStripe())+directoryLength])
}

// findParentLength returns the length of the last directory within the first length bytes of the path of key.
func findParentLength(key shard.Key, length int) int {
	return strings.LastIndexByte(string(getStoredDirectory(key, length).TrimStripe()), '/') + 1
}

// makeDirectoryRow returns the row in table for a directory of key. It has the first key of that directory that the shard
// stores, so several nested directories can share one, and the ID tells them apart.
func makeDirectoryRow(reader *fsm.Reader, table fsm.Table, key shard.Key, directoryLength int) fsm.Row {
	first := max(shard.Key(getStoredDirectory(key, directoryLength)), reader.Descriptor().Start)
	for _, striped := range reader.Descriptor().StripedRanges {
		if striped.Contains(first) {
			first = striped.End
		}
	}
	return fsm.Row{Table: table, Key: first, ID: [16]byte{byte(directoryLength >> 8), byte(directoryLength)}}
}

// recordDeletedCreation takes a file that has been unlinked.
func recordDeletedCreation(tx *fsm.Transaction, file *core.File) {
	key := shard.Key(file.Path)
	directoryLength := findParentLength(key, len(file.Path.TrimStripe()))
	if directoryLength > 0 && !file.Path.IsHidden() && tx.Version() >= core.Version5 {
		created := file.GetCreated()
		addDeletedCreation(tx, key, deletedCreation{[]lifetime{{created, max(created, tx.Time())}}, directoryLength}, true)
	}
}

func addDeletedCreation(tx *fsm.Transaction, key shard.Key, added deletedCreation, isQueued bool) {
	var recorded deletedCreation
	row := makeDirectoryRow(&tx.Reader, deletedCreationTable, key, added.DirectoryLength)
	tx.Get(row, &recorded)
	added.addLifetimes(recorded.Lifetimes)
	tx.Set(row, &added)
	if row.Table = liftQueueTable; isQueued {
		tx.Set(row, &codec.Empty{})
	}
}

func hasLinks(reader *fsm.Reader, keys keyRange) bool {
	first := fsm.Row{Table: linkTable, Key: max(keys.start, reader.Descriptor().Start)}
	for range reader.ScanUntil(first, fsm.Row{Table: linkTable, Key: min(keys.end, getShardEnd(reader))}) {
		return true
	}
	return false
}

func serveDeletedCreations(
	_ context.Context, reader *fsm.Reader, start shard.Key, end *shard.Key,
) (deletedCreationsResponse, error) {
	response := deletedCreationsResponse{HasLinks: hasLinks(reader, keyRange{start, *end}), ShardEnd: getShardEnd(reader)}
	sums := map[int]deletedCreation{}
	first := fsm.Row{Table: deletedCreationTable, Key: start}
	for _, value := range reader.ScanUntil(first, fsm.Row{Table: deletedCreationTable, Key: min(*end, response.ShardEnd)}) {
		var recorded deletedCreation
		reader.Decode(value, &recorded)
		recorded.addLifetimes(sums[recorded.DirectoryLength].Lifetimes)
		sums[recorded.DirectoryLength] = recorded
	}
	response.Deleted = slices.Collect(maps.Values(sums))
	return response, nil
}

// directoryHistory describes a directory in all shards.
type directoryHistory struct {
	deleted  deletedCreation
	hasLinks bool
}

func (c Client) queryHistories(ctx context.Context, directories []core.Path) ([]directoryHistory, error) {
	responses, errs := rangeOperation[shard.Key, deletedCreationsResponse]{
		callBatch:   deletedCreationsQuery.CallBatch,
		newRequest:  func(end shard.Key) shard.Key { return end },
		getShardEnd: func(response deletedCreationsResponse) shard.Key { return response.ShardEnd },

		readsDirectoryRows: true,
	}.callPaths(ctx, c, batching.Map(directories, makePrefixRange))
	histories := make([]directoryHistory, len(directories))
	for index, directory := range directories {
		history := &histories[index]
		for _, response := range responses[index] {
			history.hasLinks = history.hasLinks || response.HasLinks
			for _, deleted := range response.Deleted {
				if deleted.DirectoryLength >= len(directory) {
					history.deleted.addLifetimes(deleted.Lifetimes)
				}
			}
		}
	}
	return histories, cmp.Or(errs...)
}
