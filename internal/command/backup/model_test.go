package backup

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
)

var (
	firstModelSeed = flag.Uint64("first-seed", 0, "the first seed of TestRestoresMatchModel")
	modelSeedCount = flag.Uint64("seed-count", 2, "the number of its seeds")
)

const (
	modelRoundCount = 16
	// The operations of a round start within roundWindow of roundOffset, and end within roundDuration. No delete is
	// concurrent, because scans of files start at multiples of 5 s, and pausedPolicies stops those of images.
	roundDuration = 10 * time.Second
	roundOffset   = 6200 * time.Millisecond
	roundWindow   = 300 * time.Millisecond
)

// modelItem is a file, a tag or a manifest, with its true times.
type modelItem struct {
	// content is the SHA-256 of a file, or the digest of a manifest.
	content string
	// created and ranked order the items for keep_last. The age starts no earlier than written.
	created, ranked, written time.Time
}

type modelRule struct {
	maxAge     time.Duration
	keepLast   int
	isUntagged bool
}

// modelState holds items by their names in the trash, and the rule of "team/" or the zero value.
type modelState struct {
	items map[string]modelItem
	rule  modelRule
}

type modelBackup struct {
	modelState
	summary *Summary
	isOld   bool
}

// restoreModel applies random operations under "team/", which has a trash, and holds what must be stored.
type restoreModel struct {
	testCluster
	modelState
	random  *rand.Rand
	options Options
	// trash holds the versions of each item, in the order in which they were trashed.
	trash   map[string][]modelItem
	backups []modelBackup
	// operationTime is the start of the current operation.
	operationTime time.Time
	// expiredCount, restoredCount and raisedCount show that the history has had an effect.
	expiredCount, restoredCount, raisedCount int
}

func isTagName(name string) bool              { return strings.Contains(name, "app:") }
func isManifestName(name string) bool         { return strings.Contains(name, "app@") }
func formatManifestName(digest string) string { return testRepository + "@" + digest }

// chooseName returns "" if no name in items is a file or a tag.
func chooseName[Item any](random *rand.Rand, items map[string]Item) string {
	names := append(slices.DeleteFunc(slices.Sorted(maps.Keys(items)), isManifestName), "")
	return names[random.IntN(max(len(names)-1, 1))]
}

func (m *restoreModel) logOperation(arguments ...any) {
	m.t.Log(time.Now().Format("04:05.000"), arguments)
}

// removeItem moves name to the trash, if it is stored.
func (m *restoreModel) removeItem(name string) {
	if item, exists := m.items[name]; exists {
		m.trash[name] = append(m.trash[name], item)
		delete(m.items, name)
	}
}

// renewManifest makes a manifest that gains or loses a tag the newest.
func (m *restoreModel) renewManifest(digest string) {
	m.items[formatManifestName(digest)] = modelItem{content: digest, ranked: time.Now(), written: m.operationTime}
}

// writeItem starts the age of item. An overwritten file passes on its first write, and a tag a higher rank.
func (m *restoreModel) writeItem(name string, item modelItem) {
	if current, exists := m.items[name]; exists {
		item.created = slices.MinFunc([]time.Time{item.created, current.created}, time.Time.Compare)
		if isTagName(name) {
			item.ranked = slices.MaxFunc([]time.Time{item.ranked, current.ranked}, time.Time.Compare)
		}
		if isTagName(name) && current.content != item.content {
			m.renewManifest(current.content)
		}
		if current.content != item.content {
			m.removeItem(name)
		}
	}
	item.written = m.operationTime
	m.items[name] = item
}

func (m *restoreModel) saveRandomItem() {
	text, item := time.Now().String(), modelItem{created: time.Now(), ranked: time.Now()}
	names := []string{"x", "y", "z", "1/a", "1/b", "2/a", "3/a", "3/b", "app:1", "app:2", "app:3", "app:4", "app@"}
	name := "team/" + names[m.random.IntN(len(names))]
	if _, tag, _ := strings.Cut(name, ":"); isTagName(name) || isManifestName(name) {
		item.content = m.pushImage(text, strings.Fields(tag)...).Digest.String()
		m.renewManifest(item.content)
	} else {
		m.saveFile(name, text)
		item.content = describeBytes([]byte(text)).SHA256
	}
	if m.logOperation("save", name, item.content); !isManifestName(name) {
		m.writeItem(name, item)
	}
}

func (m *restoreModel) deleteItem(name string) {
	if m.logOperation("delete", name); isTagName(name) {
		m.deleteResources("/v2/" + strings.Replace(name, ":", "/manifests/", 1))
		m.renewManifest(m.items[name].content)
	} else {
		m.deleteResources("/v1/files/" + name)
	}
	m.removeItem(name)
}

func (m *restoreModel) restoreFromTrash(name string) {
	m.logOperation("trash restore", name)
	m.restoreTrashed(name)
	versions := m.trash[name]
	item := versions[len(versions)-1]
	if m.trash[name] = versions[:len(versions)-1]; len(versions) == 1 {
		delete(m.trash, name)
	}
	if isTagName(name) {
		manifestName := formatManifestName(item.content)
		manifest, isStored := m.items[manifestName]
		if !isStored {
			manifest = slices.MaxFunc(m.trash[manifestName], func(a, b modelItem) int { return a.ranked.Compare(b.ranked) })
		}
		delete(m.trash, manifestName)
		m.writeItem(manifestName, manifest)
	} else if _, exists := m.items[name]; exists {
		item.ranked = time.Now()
	}
	m.writeItem(name, item)
}

func (m *restoreModel) changeRule() {
	if m.rule != (modelRule{}) && m.random.IntN(3) == 0 {
		m.rule = modelRule{}
		m.deleteResources("/v1/retention?prefix=team/")
	} else {
		m.rule = modelRule{time.Duration(1+m.random.IntN(20)) * time.Second, m.random.IntN(3), m.random.IntN(3) == 0}
		m.setPolicies(fmt.Sprintf("retention?prefix=team/&max_age=%s&keep_last=%d&untagged=%t",
			m.rule.maxAge, m.rule.keepLast, m.rule.isUntagged))
	}
	m.logOperation("rule", m.rule)
}

// addBackup creates a backup, in half of the cases as the releases before disk format 4 did.
func (m *restoreModel) addBackup() {
	backup := modelBackup{modelState{maps.Clone(m.items), m.rule}, m.createBackup(m.options), m.random.IntN(2) == 0}
	m.repeatRandomSaves(&backup)
	if m.logOperation("backup", len(m.backups), "old:", backup.isOld); backup.isOld {
		backup.summary = removeImageTimes(m.t, m.options, backup.summary)
		for name, item := range backup.items {
			item.created = item.ranked
			backup.items[name] = item
		}
	}
	m.backups = append(m.backups, backup)
}

func (m *restoreModel) restoreBackup(index int) {
	backup, mode := m.backups[index], RestoreMode{Overwrites: m.random.IntN(3) == 0}
	mode.SkipsPolicies = mode.Overwrites // Otherwise the rule must stay as it is.
	m.logOperation("restore", index, mode)
	result, err := Restore(m.t.Context(), m.remote, backup.summary, m.options, mode)
	require.NotNil(m.t, result, err)
	var expectedFailureCount int64
	names := slices.Sorted(maps.Keys(backup.items))
	slices.Reverse(names) // Manifests precede tags.
	for _, name := range names {
		switch current, exists := m.items[name]; {
		case current.content == backup.items[name].content:
			if later := backup.items[name]; later.ranked.After(current.ranked) && isTagName(name) {
				current.ranked, m.raisedCount = later.ranked, m.raisedCount+1
				m.items[name] = current
			}
		case exists && !mode.Overwrites:
			expectedFailureCount++
		default:
			m.writeItem(name, backup.items[name])
			m.restoredCount++
		}
	}
	if !mode.SkipsPolicies && m.rule != backup.rule && m.rule != (modelRule{}) && backup.rule != (modelRule{}) {
		expectedFailureCount++
	}
	require.Equal(m.t, expectedFailureCount, result.FailedCount, err)
	require.Equal(m.t, m.rule != modelRule{}, len(m.readState().policies[2]) > 0)
}

func (m *restoreModel) applyRandomOperation() {
	m.operationTime = time.Now()
	switch kind := m.random.IntN(20); {
	case kind < 2 && chooseName(m.random, m.items) != "":
		m.deleteItem(chooseName(m.random, m.items))
	case kind < 5 && chooseName(m.random, m.trash) != "":
		m.restoreFromTrash(chooseName(m.random, m.trash))
	case kind == 5, kind == 6:
		m.changeRule()
	case kind == 7, kind == 8:
		m.addBackup()
	case kind > 17 && len(m.backups) > 0:
		m.restoreBackup(m.random.IntN(len(m.backups)))
	default:
		m.saveRandomItem()
	}
}

func (m *restoreModel) isTagged(manifest modelItem) bool {
	for name, item := range m.items {
		if isTagName(name) && item.content == manifest.content {
			return true
		}
	}
	return false
}

// findRankedChild returns what keep_last counts for name, and its kind. The kind is empty if it counts nothing.
func (m *restoreModel) findRankedChild(name string) (child, kind string) {
	switch directory, _, isNested := strings.Cut(name[len("team/"):], "/"); {
	case isManifestName(name) && m.rule.isUntagged && !m.isTagged(m.items[name]):
		return name, "manifest"
	case isManifestName(name):
		return name, ""
	case isTagName(name):
		return name, "tag"
	case isNested:
		return directory, "directory"
	}
	return name, "file"
}

func (m *restoreModel) isNewest(name string) bool {
	child, kind := m.findRankedChild(name)
	created, ranked := map[string]int64{}, map[string]int64{}
	for otherName, item := range m.items {
		if other, otherKind := m.findRankedChild(otherName); otherKind == kind {
			created[other] = min(cmp.Or(created[other], item.created.UnixMilli()), item.created.UnixMilli())
			ranked[other] = max(ranked[other], item.ranked.UnixMilli())
		}
	}
	isAmongLast := func(times map[string]int64) bool { // A tie may go either way.
		return len(times)-slices.Index(slices.Sorted(maps.Values(times)), times[child]) <= m.rule.keepLast
	}
	return kind != "" && isAmongLast(ranked) || (kind == "file" || kind == "directory") && isAmongLast(created)
}

func (m *restoreModel) isExpired(name string) bool {
	return m.rule != modelRule{} && (!m.rule.isUntagged || isManifestName(name)) &&
		time.Since(m.items[name].written) >= m.rule.maxAge && !m.isNewest(name)
}

// compareItems requires the model's items, except those that have expired if allowsExpiry is set.
func (m *restoreModel) compareItems(allowsExpiry bool) {
	state, stored := m.readState(), map[string]string{}
	for _, file := range state.files {
		stored[file.Path] = file.SHA256
	}
	for digest, tags := range state.tagsByDigest {
		stored[formatManifestName(digest)] = digest
		for _, tag := range tags {
			stored[testRepository+":"+tag] = digest
		}
	}
	var expired []string
	expected := map[string]string{}
	for name, item := range m.items {
		if stored[name] == "" && allowsExpiry && m.isExpired(name) {
			expired = append(expired, name)
		} else {
			expected[name] = item.content
		}
	}
	require.Equal(m.t, expected, stored)
	for _, name := range expired {
		m.logOperation("expired", name)
		m.removeItem(name)
		m.expiredCount++
	}
}

func (m *restoreModel) compareTrash() {
	var entries []schema.TrashEntry
	for page := (schema.TrashList{}); ; {
		route := "/v1/trash?prefix=team/&after=" + page.Next
		page = schema.TrashList{}
		require.NoError(m.t, m.remote.CallJSON(m.t.Context(), http.MethodGet, route, nil, &page))
		if entries = append(entries, page.Entries...); page.Next == "" {
			break
		}
	}
	slices.SortFunc(entries, func(a, b schema.TrashEntry) int { return cmp.Compare(a.Sequence, b.Sequence) })
	expected, listed := map[string][]string{}, map[string][]string{}
	for _, entry := range entries {
		listed[entry.Path] = append(listed[entry.Path], entry.SHA256+entry.Digest)
	}
	for name, versions := range m.trash {
		for _, version := range versions {
			expected[name] = append(expected[name], version.content)
		}
	}
	require.Equal(m.t, expected, listed)
}

func TestRestoresMatchModel(t *testing.T) {
	var expiredCount, restoredCount, raisedCount int
	for seed := *firstModelSeed; seed < *firstModelSeed+*modelSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := restoreModel{
					testCluster: startSimulatedCluster(t), random: rand.New(rand.NewPCG(seed, 0)),
					modelState: modelState{items: map[string]modelItem{}}, trash: map[string][]modelItem{},
				}
				m.options, _ = newOptions(directoryStore{t.TempDir()})
				m.setPolicies("protections?prefix=team/&trash_age=1d")
				for range modelRoundCount {
					time.Sleep(time.Until(time.Now().Truncate(roundDuration).Add(roundDuration + roundOffset)))
					m.compareItems(true)
					for start := time.Now(); time.Since(start) < roundWindow; {
						time.Sleep(20 * time.Millisecond) // exceeds the spacing of an old backup's tags
						m.applyRandomOperation()
					}
					m.compareItems(false)
					m.compareTrash()
					m.compareRanks()
				}
				expiredCount, restoredCount = expiredCount+m.expiredCount, restoredCount+m.restoredCount
				raisedCount += m.raisedCount
			})
		})
	}
	require.Positive(t, expiredCount)
	require.Positive(t, restoredCount)
	require.Positive(t, raisedCount)
}
