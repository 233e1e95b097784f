package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/semaphore"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/database"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
)

// The mirror's Pebble keys.
const (
	cursorKey       = "cc"
	lostNodesKey    = "cl"
	recordKeyPrefix = "cr"
	recordKeyLimit  = "cs"
)

// Mirror is a node's durable, possibly stale copy of the control state. It implements
// core.Membership and auth.TokenSource, whose successful lookups take no lock.
type Mirror struct {
	db     *pebble.DB
	shards *routing.Map
	clock  core.WallClock

	// writeLock serializes updates, and is held across their fsync.
	writeLock *semaphore.Weighted
	// records maps a name to its *record.
	records   sync.Map
	view      atomic.Pointer[view]
	lostNodes atomic.Pointer[nodeList]
	// lostNodesMu serializes the writers of lostNodes.
	lostNodesMu sync.Mutex
	// addressHints maps a core.NodeID to a storedHint.
	addressHints sync.Map

	refreshRequested chan struct{}
	nextRefresh      atomic.Pointer[refreshRound]
}

// view is an immutable version of the mirror's contents.
type view struct {
	cursor cursor
	// history holds the latest version of every record, in version order.
	history []*record
	// members is in ID order, and presentMembers omits the removed ones.
	members, presentMembers []core.Member
	policies                core.Policies
	policyVersion           core.PolicyVersion
	divergences             []Divergence
	// replaced is closed when any record changes, and membersChanged when a member does.
	replaced       chan struct{}
	membersChanged chan struct{}
}

// OpenMirror loads the mirror from db. It feeds the directory to shards, and expires tokens by clock.
func OpenMirror(db *pebble.DB, shards *routing.Map, clock core.WallClock) (*Mirror, error) {
	m := &Mirror{
		db: db, shards: shards, clock: clock, writeLock: semaphore.NewWeighted(1),
		refreshRequested: make(chan struct{}, 1),
	}
	m.view.Store(&view{replaced: make(chan struct{}), membersChanged: make(chan struct{})})
	m.nextRefresh.Store(newRefreshRound())
	m.lostNodes.Store(&nodeList{})
	var position cursor
	var records []record
	_, cursorErr := database.Get(db, []byte(cursorKey), &position)
	_, lostErr := database.Get(db, []byte(lostNodesKey), m.lostNodes.Load())
	scanErr := database.Scan(db, []byte(recordKeyPrefix), []byte(recordKeyLimit), func(_, value []byte) error {
		records = append(records, record{})
		return codec.Decode(value, &records[len(records)-1])
	})
	if err := errors.Join(cursorErr, lostErr, scanErr); err != nil {
		return nil, fmt.Errorf("load the control mirror: %w", err)
	}
	slices.SortFunc(records, func(a, b record) int { return cmp.Compare(a.Version, b.Version) })
	m.publishView(position, records)
	return m, nil
}

// fetchChanges applies the pages that getPage returns, all at once.
func (m *Mirror) fetchChanges(ctx context.Context, getPage func(since cursor) (changes, error)) error {
	position := m.view.Load().cursor
	var records []record
	for {
		page, err := getPage(position)
		if err != nil || len(page.Records) == 0 {
			return err
		}
		if page.Lineage != position.Lineage {
			records = nil
		}
		records = append(records, page.Records...)
		position = cursor{Lineage: page.Lineage, Version: records[len(records)-1].Version}
		if !page.HasMore {
			return m.applyRecords(ctx, position, records)
		}
	}
}

func (c cursor) isAfter(other cursor) bool {
	return c.Lineage > other.Lineage || c.Lineage == other.Lineage && c.Version > other.Version
}

// applyRecords advances the mirror to position, unless a concurrent fetch has passed it.
func (m *Mirror) applyRecords(ctx context.Context, position cursor, records []record) error {
	if err := m.writeLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer m.writeLock.Release(1)
	current := m.view.Load().cursor
	if position.Lineage == current.Lineage {
		records = slices.DeleteFunc(records, func(r record) bool { return r.Version <= current.Version })
	}
	if position.Lineage < current.Lineage || len(records) == 0 {
		return nil
	}
	// Writes to a batch without an index cannot fail.
	batch := m.db.NewBatch()
	if position.Lineage > current.Lineage {
		_ = batch.DeleteRange([]byte(recordKeyPrefix), []byte(recordKeyLimit), nil)
	}
	for index := range records {
		_ = batch.Set([]byte(recordKeyPrefix+records[index].Name), codec.Encode(&records[index]), nil)
	}
	_ = batch.Set([]byte(cursorKey), codec.Encode(&position), nil)
	if err := errors.Join(batch.Commit(pebble.Sync), batch.Close()); err != nil {
		return fmt.Errorf("write the control mirror: %w", err)
	}
	m.publishView(position, records)
	return nil
}

// publishView makes records visible. With a new lineage they replace all others.
func (m *Mirror) publishView(position cursor, records []record) {
	previous := m.view.Load()
	isReset := position.Lineage != previous.cursor.Lineage
	hasMemberChange, policyVersion := isReset, previous.policyVersion
	if isReset {
		policyVersion = core.PolicyVersion{Lineage: position.Lineage}
	}
	history := make([]*record, 0, len(previous.history)+len(records))
	if !isReset {
		history = append(history, previous.history...)
	}
	var replacedIndexes []int
	for _, next := range records {
		if old, exists := m.records.Swap(next.Name, &next); exists {
			m.dropOutdatedHint(old.(*record), &next)
			if index := findVersion(history, old.(*record).Version); index < len(history) && history[index] == old {
				replacedIndexes = append(replacedIndexes, index)
			}
		}
		history = append(history, &next)
		hasMemberChange = hasMemberChange || next.Member != nil
		if strings.HasPrefix(next.Name, policyPrefix) {
			policyVersion.Sequence = next.Version
		}
	}
	if isReset {
		for _, old := range previous.history {
			m.records.CompareAndDelete(old.Name, old)
		}
	}
	for _, index := range replacedIndexes {
		history[index] = nil
	}

	next := new(*previous)
	next.cursor = position
	next.history = slices.DeleteFunc(history, func(r *record) bool { return r == nil })
	next.replaced = make(chan struct{})
	if policyVersion != previous.policyVersion {
		next.policies = collectValues(next, func(r *record) *core.Policy { return r.Policy })
		next.policyVersion = policyVersion
		slices.SortFunc(next.policies, func(a, b core.Policy) int { return cmp.Compare(a.Prefix, b.Prefix) })
	}
	if isReset || hasDivergenceRecord(records) {
		next.divergences = collectValues(next, func(r *record) *Divergence { return r.Divergence })
	}
	if hasMemberChange {
		next.members = collectValues(next, func(r *record) *core.Member { return r.Member })
		next.membersChanged = make(chan struct{})
		slices.SortFunc(next.members, func(a, b core.Member) int { return cmp.Compare(a.ID, b.ID) })
		mergeDefaultHosts(next.members)
		assignSites(next.members)
		next.presentMembers = slices.DeleteFunc(slices.Clone(next.members), func(member core.Member) bool {
			return member.Role == core.Removed
		})
		defer close(previous.membersChanged)
	}
	m.view.Store(next)
	for _, r := range records {
		if r.Shard != nil {
			m.shards.Update(r.Shard.Descriptor)
			m.shards.PresumeLeader(&r.Shard.Descriptor, r.Shard.Leader)
		}
	}
	close(previous.replaced)
}

// getRecord returns an empty record for an unknown name.
func (m *Mirror) getRecord(name string) *record {
	if found, ok := m.records.Load(name); ok {
		return found.(*record)
	}
	return &record{}
}

// readChanges returns the first page of the view's records after since.
func (v *view) readChanges(since cursor) changes {
	return buildPage(v.cursor.Lineage, since, func(firstVersion uint64) iter.Seq[*record] {
		return slices.Values(v.history[findVersion(v.history, firstVersion):])
	})
}

// findVersion returns the index of the first record of history that has at least version.
func findVersion(history []*record, version uint64) int {
	index, _ := slices.BinarySearchFunc(history, version, func(r *record, version uint64) int {
		return cmp.Compare(r.Version, version)
	})
	return index
}

// collectValues returns the values of one type, in version order.
func collectValues[T any](v *view, getValue func(*record) *T) []T {
	var values []T
	for _, r := range v.history {
		if value := getValue(r); value != nil {
			values = append(values, *value)
		}
	}
	return values
}
