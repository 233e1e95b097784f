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
	// created is zero after a restore. Both times are the starts of operations.
	created, written time.Time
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
	isPaused      bool
	// expiredCount and restoredCount show that the history has had an effect.
	expiredCount, restoredCount int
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

// writeItem stores content at name. created is the time of the operation, or zero for a restore. An overwritten file
// passes on its creation, and the manifests that gain or lose a tag are written too.
func (m *restoreModel) writeItem(name, content string, created time.Time) {
	current, exists := m.items[name]
	if exists && current.content != content {
		m.removeItem(name)
	}
	if isTagName(name) {
		for _, digest := range []string{content, cmp.Or(current.content, content)} {
			m.writeItem(formatManifestName(digest), digest, created)
		}
	} else if exists && !isManifestName(name) && !created.IsZero() {
		created = current.created
	}
	m.items[name] = modelItem{content: content, created: created, written: m.operationTime}
}

func (m *restoreModel) saveRandomItem() {
	text := time.Now().String()
	names := []string{"x", "y", "z", "1/a", "1/b", "2/a", "3/a", "3/b", "app:1", "app:2", "app:3", "app:4", "app@"}
	name, content := "team/"+names[m.random.IntN(len(names))], describeBytes([]byte(text)).SHA256
	if _, tag, _ := strings.Cut(name, ":"); isTagName(name) || isManifestName(name) {
		content = m.pushImage(text, strings.Fields(tag)...).Digest.String()
	} else {
		m.saveFile(name, text)
	}
	if isManifestName(name) {
		name = formatManifestName(content)
	}
	m.logOperation("save", name, content)
	m.writeItem(name, content, m.operationTime)
}

func (m *restoreModel) deleteItem(name string) {
	if m.logOperation("delete", name); isTagName(name) {
		m.deleteResources("/v2/" + strings.Replace(name, ":", "/manifests/", 1))
		m.writeItem(formatManifestName(m.items[name].content), m.items[name].content, m.operationTime)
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
		delete(m.trash, formatManifestName(item.content))
	}
	m.writeItem(name, item.content, time.Time{})
}

func (m *restoreModel) changeRule() {
	if m.rule != (modelRule{}) && m.random.IntN(3) == 0 {
		m.rule, m.isPaused = modelRule{}, false
		m.deleteResources("/v1/retention?prefix=team/")
	} else {
		m.rule = modelRule{time.Duration(1+m.random.IntN(20)) * time.Second, m.random.IntN(3), m.random.IntN(3) == 0}
		m.setPolicies(fmt.Sprintf("retention?prefix=team/&max_age=%s&keep_last=%d&untagged=%t",
			m.rule.maxAge, m.rule.keepLast, m.rule.isUntagged))
	}
	m.logOperation("rule", m.rule)
}

func (m *restoreModel) resumeRule() {
	m.logOperation("resume")
	m.resumeRules("team/")
	m.isPaused = false
}

// addBackup creates a backup with arbitrary times, or with none.
func (m *restoreModel) addBackup() {
	summary := rewriteRecords(m.t, m.options, m.createBackup(m.options), func(item record) {
		switch modified := time.Now().Add(time.Duration(m.random.IntN(200)-150) * time.Second); {
		case item.File != nil:
			item.File.Modified = modified
		case item.Image != nil:
			item.Image.Modified = modified
		default:
			item.Tag.Modified = modified
		}
	})
	if m.logOperation("backup", len(m.backups)); m.random.IntN(2) == 0 {
		summary = removeImageTimes(m.t, m.options, summary)
	}
	m.backups = append(m.backups, modelBackup{modelState{maps.Clone(m.items), m.rule}, summary})
}

func (m *restoreModel) restoreBackup(index int) {
	backup, mode := m.backups[index], RestoreMode{Overwrites: m.random.IntN(3) == 0}
	m.logOperation("restore", index, mode)
	result, err := Restore(m.t.Context(), m.remote, backup.summary, m.options, mode)
	require.NotNil(m.t, result, err)
	var expectedFailureCount int64
	for name, item := range backup.items {
		if current, exists := m.items[name]; exists && current.content != item.content && !mode.Overwrites {
			expectedFailureCount++
		} else {
			m.writeItem(name, item.content, time.Time{})
			m.restoredCount++
		}
	}
	switch {
	case backup.rule == modelRule{}, backup.rule == m.rule:
	case m.rule == modelRule{}, mode.Overwrites:
		m.rule = backup.rule
	default:
		expectedFailureCount++
	}
	m.isPaused = m.rule != modelRule{}
	require.Equal(m.t, expectedFailureCount, result.FailedCount, err)
	require.Equal(m.t, m.isPaused, len(result.PausedRules) > 0)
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
	case kind < 13 && m.isPaused:
		m.resumeRule()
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

// findSibling returns what keep_last counts for name, and its kind. The kind is empty if it counts nothing.
func (m *restoreModel) findSibling(name string) (sibling, kind string) {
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

// isExpired states the rule as the manual does, and ignores that a tag keeps its manifest.
func (m *restoreModel) isExpired(name string) bool {
	if m.rule == (modelRule{}) || m.isPaused || m.rule.isUntagged && !isManifestName(name) {
		return false
	}
	own, kind := m.findSibling(name)
	if m.rule.keepLast == 0 || kind == "" {
		return time.Since(m.items[name].written) >= m.rule.maxAge
	}
	written, creations := m.items[name].written, map[string][]time.Time{}
	for otherName, item := range m.items {
		if other, otherKind := m.findSibling(otherName); otherKind == kind {
			if creations[other] = append(creations[other], item.created); other == own && item.written.After(written) {
				written = item.written
			}
		}
	}
	laterCount := 0
	for _, times := range creations {
		if slices.MinFunc(times, time.Time.Compare).After(written) {
			laterCount++
		}
	}
	return time.Since(written) >= m.rule.maxAge && laterCount >= m.rule.keepLast
}

// requireAllExpiredAbsent runs the rule until every item has reached its age.
func (m *restoreModel) requireAllExpiredAbsent() {
	for m.resumeRule(); m.rule == (modelRule{}); {
		m.changeRule()
	}
	time.Sleep(m.rule.maxAge + 2*roundDuration)
	m.compareItems(true)
	for name, item := range m.items {
		require.False(m.t, m.isExpired(name) && (!isManifestName(name) || !m.isTagged(item)), "%s has expired", name)
	}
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
	var expiredCount, restoredCount int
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
						time.Sleep(20 * time.Millisecond) // no two operations tie
						m.applyRandomOperation()
					}
					m.compareItems(false)
					m.compareTrash()
				}
				m.requireAllExpiredAbsent()
				expiredCount, restoredCount = expiredCount+m.expiredCount, restoredCount+m.restoredCount
			})
		})
	}
	require.Positive(t, expiredCount)
	require.Positive(t, restoredCount)
}
