package registry

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/opencontainers/go-digest"
	imagespec "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	// The model counts time in steps. The age of applyRuleNow ends between the third and the fourth.
	modelStepDuration = 300 * time.Millisecond
	modelAge          = 4
)

// modelItem is a tag or a manifest. References to others have the form "app:TAG" or "app@DIGEST".
type modelItem struct {
	// created is the step of the last push, and renewed also counts a HEAD.
	created, renewed, pulled int
	// parts are the manifest of a tag, or the children of an index.
	parts   []string
	subject string
	// content is nil for a tag.
	content                []byte
	wasTagged, wasAttached bool
}

// registryModel is what docs/reference/registry.md says that a repository holds.
type registryModel struct {
	image  testImage
	random *rand.Rand
	step   int
	items  map[string]*modelItem
	// hasExpired has the signed manifests that an untagged rule has deleted.
	hasExpired map[string]bool
}

// selectNames returns the sorted references of the items that isSelected accepts.
func (m *registryModel) selectNames(isSelected func(name string, item *modelItem) bool) []string {
	names := slices.Sorted(maps.Keys(m.items))
	return slices.DeleteFunc(names, func(name string) bool { return !isSelected(name, m.items[name]) })
}

// chooseName returns a random tag or manifest, or "".
func (m *registryModel) chooseName(isTag bool) string {
	names := append(m.selectNames(func(_ string, item *modelItem) bool { return isTag == (item.content == nil) }), "")
	return names[m.random.IntN(max(len(names)-1, 1))]
}

func (m *registryModel) listHolders(name string) []string {
	return m.selectNames(func(_ string, item *modelItem) bool { return slices.Contains(item.parts, name) })
}

func formatItemURL(name string) string { return "/v2/app/manifests/" + name[len("app:"):] }

func (m *registryModel) recordWrite(name string) {
	m.items[name].created, m.items[name].renewed = m.step, m.step
}

// recordTagChange renews the manifest that gains or loses tag.
func (m *registryModel) recordTagChange(tag *modelItem) {
	m.recordWrite(tag.parts[0])
	manifest := m.items[tag.parts[0]]
	manifest.wasTagged, manifest.wasAttached = true, tag.subject != ""
}

// generateManifest returns a stored manifest, or a new image or index that may have a subject.
func (m *registryModel) generateManifest() *modelItem {
	other, subject, kind := m.chooseName(false), m.chooseName(false), m.random.IntN(6)
	if other != "" && kind == 0 {
		return m.items[other]
	}
	item := &modelItem{content: m.image.withLabel(m.step, nil).manifest}
	if other != "" && kind == 1 {
		index := encodeIndex(m.image.t, describeItem(imagespec.MediaTypeImageManifest, m.items[other].content))
		item.content, item.parts = fmt.Appendf(nil, `{"step":%d,%s`, m.step, index[1:]), []string{other}
	}
	if subject != "" && m.random.IntN(4) == 0 {
		item.content = fmt.Appendf(nil, `{"subject":{"digest":%q},%s`, subject[len("app@"):], item.content[1:])
		item.subject = subject
	}
	return item
}

func (m *registryModel) pushManifest() {
	item := m.generateManifest()
	name := "app@" + digest.FromBytes(item.content).String()
	reference, tag := name, &modelItem{created: m.step, renewed: m.step, parts: []string{name}}
	switch kind, subject := m.random.IntN(4), m.chooseName(false); {
	case kind < 2:
		reference = fmt.Sprint("app:v", m.random.IntN(4))
	case kind == 2 && subject != "" && subject != name:
		reference = "app:sha256-" + subject[len("app@sha256:"):] + []string{".sig", ".spdx-2.json"}[m.random.IntN(2)]
		tag.subject = subject
	}
	m.image.pushBlob("app", m.image.config)
	m.image.requireStatus(201, "PUT", formatItemURL(reference), item.content)
	m.items[name] = item
	for _, written := range append([]string{name}, item.parts...) {
		m.recordWrite(written)
	}
	if reference != name {
		if previous := m.items[reference]; previous != nil {
			m.recordTagChange(previous)
		}
		m.items[reference] = tag
		m.recordTagChange(tag)
	}
}

func (m *registryModel) readItem(name, method string) {
	m.image.requireStatus(200, method, formatItemURL(name), nil)
	item := m.items[name]
	if method == "HEAD" {
		item.renewed = m.step
	}
	if item.content == nil {
		item = m.items[item.parts[0]]
	}
	item.pulled = m.step
}

func (m *registryModel) deleteItem(name string) {
	holders := m.listHolders(name)
	if slices.ContainsFunc(holders, func(holder string) bool { return m.items[holder].content != nil }) {
		m.image.requireStatus(405, "DELETE", formatItemURL(name), nil)
		return
	}
	m.image.requireStatus(202, "DELETE", formatItemURL(name), nil)
	if m.items[name].content == nil {
		m.recordTagChange(m.items[name])
	}
	for _, deleted := range append(holders, name) {
		delete(m.items, deleted)
	}
}

// isKeptAlone reports whether rule keeps item regardless of keep_last and of what it belongs to.
func (m *registryModel) isKeptAlone(item *modelItem, rule core.Policy) bool {
	manifest := item
	if item.content == nil {
		manifest = m.items[item.parts[0]]
		isOfLocalImage := m.items[item.subject] != nil || m.hasExpired[item.subject]
		if rule.IsUntaggedOnly && (!isOfLocalImage || m.isKeptAlone(manifest, rule)) {
			return true
		}
	}
	return m.step-item.renewed < modelAge ||
		rule.IsSinceRead && m.step-max(manifest.renewed, manifest.pulled) < modelAge
}

func (m *registryModel) listExpired(rule core.Policy) []string {
	siblings := m.selectNames(func(name string, item *modelItem) bool {
		if !rule.IsUntaggedOnly {
			return item.content == nil && item.subject == ""
		}
		return item.content != nil && item.subject == "" && !item.wasAttached && len(m.listHolders(name)) == 0
	})
	// A young manifest is not counted, and neither is an index that has had no tag and lists only a referrer.
	isCounted := func(item *modelItem) bool {
		return item.content == nil || m.step-item.renewed >= modelAge &&
			(item.wasTagged || len(item.parts) == 0 || m.items[item.parts[0]].subject == "")
	}
	kept := slices.DeleteFunc(slices.Clone(siblings), func(name string) bool {
		laterCount := 0
		for _, other := range siblings {
			if isCounted(m.items[other]) && m.items[other].created > m.items[name].renewed {
				laterCount++
			}
		}
		return laterCount >= rule.KeepLastCount
	})
	for range m.items {
		kept = m.selectNames(func(name string, item *modelItem) bool {
			isKept := func(name string) bool { return slices.Contains(kept, name) }
			return m.isKeptAlone(item, rule) ||
				slices.ContainsFunc(append(m.listHolders(name), name, item.subject), isKept)
		})
	}
	return m.selectNames(func(name string, _ *modelItem) bool { return !slices.Contains(kept, name) })
}

// applyRandomRule compares the preview and the effect of a pass with the model, and returns the number of deletes.
func (m *registryModel) applyRandomRule() int {
	t, r := m.image.t, repository{m.image.getVolume(), "app"}
	rule := core.Policy{
		MaxAge: time.Second, KeepLastCount: m.random.IntN(3),
		IsUntaggedOnly: m.random.IntN(3) > 0, IsSinceRead: m.random.IntN(2) == 0,
	}
	expired := m.listExpired(rule)
	previewed, err := r.listExpiredReferences(t.Context(), &rule, core.NewTimestamp(time.Now()), 0)
	require.NoError(t, err)
	require.ElementsMatch(t, expired, previewed, "step %d, rule %+v", m.step, rule)
	m.image.applyRuleNow(rule, nil)
	for _, item := range m.items {
		if rule.IsUntaggedOnly && item.content == nil && slices.Contains(expired, item.subject) {
			m.hasExpired[item.subject] = true
		}
	}
	maps.DeleteFunc(m.items, func(name string, _ *modelItem) bool { return slices.Contains(expired, name) })
	var stored []string
	for _, path := range m.image.listPermanentPaths() {
		if reference := path.GetImageReference(); reference != "" {
			stored = append(stored, reference)
		}
	}
	require.ElementsMatch(t, slices.Collect(maps.Keys(m.items)), stored, "step %d, rule %+v", m.step, rule)
	return len(expired)
}

func TestRetentionMatchesModel(t *testing.T) {
	for _, seed := range []uint64{0, 1, 2, 3, 35, 71} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runWithImage(t, func(t *testing.T, image testImage) {
				image.setRule(core.Policy{IsSinceRead: true})
				m := registryModel{
					image: image, random: rand.New(rand.NewPCG(seed, 0)),
					items: map[string]*modelItem{}, hasExpired: map[string]bool{},
				}
				start, deletedCount := time.Now(), 0
				for m.step = modelAge; m.step < 120; m.step++ {
					time.Sleep(time.Until(start.Add(time.Duration(m.step) * modelStepDuration)))
					switch kind, name := m.random.IntN(12), m.chooseName(m.random.IntN(2) == 0); {
					case kind < 2:
						deletedCount += m.applyRandomRule()
					case kind < 4 && name != "":
						m.readItem(name, []string{"GET", "HEAD"}[kind%2])
					case kind == 4 && name != "":
						m.deleteItem(name)
					default:
						m.pushManifest()
					}
				}
				require.Positive(t, deletedCount)
			})
		})
	}
}
