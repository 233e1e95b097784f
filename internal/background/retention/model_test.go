package retention_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

const (
	clusterCount       = 3
	historiesInCluster = 8
	roundCount         = 16
	operationsInRound  = 6
	// roundDuration allows three scans.
	roundDuration = 20 * time.Second
	maxModelAge   = 50 * time.Second
)

// modelFile holds the true times of a path, whether or not the cluster has recorded them. created is zero after a restore.
type modelFile struct{ created, written, used core.Timestamp }

type deletedFile struct {
	path             core.Path
	created, deleted core.Timestamp
}

// history applies random operations under root, and holds what the documented rules must keep.
type history struct {
	t      *testing.T
	member *node.Node
	random *rand.Rand
	root   core.Path
	files  map[core.Path]modelFile
	rules  map[core.Path]core.Policy
	// deleted is in the order of the deletes.
	deleted []deletedFile
	log     []string

	// If the round has set a rule for previewedPrefix, that must delete all of previewNow and at most previewLater.
	previewedPrefix          core.Path
	previewNow, previewLater []core.Path
}

func (h *history) choosePath(suffixes ...core.Path) core.Path {
	return h.root + suffixes[h.random.IntN(len(suffixes))]
}

func (h *history) logOperation(name string, argument any) {
	h.log = append(h.log, fmt.Sprintf("%s %s %+v", time.Now().Format("04:05.000"), name, argument))
}

func (h *history) changeFile() {
	time.Sleep(2 * time.Millisecond) // no two writes tie
	path := h.choosePath("", "x", "y", "1/a", "1/b", "2/a", "2/b", "3/a", "3/b", "4/a", "4/1/a", "4/2/a")
	ctx, now := h.t.Context(), core.NewTimestamp(time.Now())
	file, exists := h.files[path]
	switch choice := h.random.IntN(10); {
	case exists && choice < 4:
		h.logOperation("read", path)
		readPath(h.t, h.member, path)
	case exists && choice == 4:
		h.logOperation("delete", path)
		require.NoError(h.t, h.member.Volume.Delete(ctx, volume.DeleteRequest{Path: path}))
		h.deleteFile(path)
		return
	case choice == 5:
		h.logOperation("restore", path)
		modified := now.Add(time.Duration(h.random.IntN(200)-150) * time.Second)
		require.NoError(h.t, savePath(ctx, h.member, volume.Target{Path: path, Modified: modified, Created: core.NeverCreated}))
		file = modelFile{written: now}
	default:
		h.logOperation("save", path)
		require.NoError(h.t, savePath(ctx, h.member, volume.Target{Path: path}))
		if file.written = now; !exists {
			file.created = now
		}
	}
	file.used = now
	h.files[path] = file
}

func (h *history) deleteFile(path core.Path) {
	h.deleted = append(h.deleted, deletedFile{path, h.files[path].created, core.NewTimestamp(time.Now())})
	delete(h.files, path)
}

// findCreation returns the time since which directory has had files, given the creation of its oldest one.
func (h *history) findCreation(directory core.Path, created core.Timestamp) core.Timestamp {
	for _, file := range slices.Backward(h.deleted) {
		if strings.HasSuffix(string(directory), "/") && file.path.HasPrefix(directory) && file.deleted >= created {
			created = min(created, file.created)
		}
	}
	return created
}

func (h *history) changeRule() {
	rule := core.Policy{Prefix: h.choosePath("", "4/")}
	if _, exists := h.rules[rule.Prefix]; exists && rule.Prefix != h.root {
		delete(h.rules, rule.Prefix)
	} else {
		rule.MaxAge = maxModelAge - time.Duration(h.random.IntN(3))*roundDuration
		rule.IsSinceRead, rule.KeepLastCount = h.random.IntN(2) == 0, h.random.IntN(3)
		h.rules[rule.Prefix], h.previewedPrefix = rule, rule.Prefix
		h.previewNow = previewRule(h.t, h.member, rule, 0)
		h.previewLater = previewRule(h.t, h.member, rule, roundDuration+time.Second)
	}
	h.logOperation("rule", rule)
	setRule(h.t, h.member, rule)
}

func (h *history) findRule(path core.Path) (longest core.Policy) {
	for prefix, rule := range h.rules {
		if path.HasPrefix(prefix) && len(prefix) > len(longest.Prefix) {
			longest = rule
		}
	}
	return longest
}

// isKeptByCount reports whether rule.KeepLastCount keeps path, or the age of its directory does.
func (h *history) isKeptByCount(path core.Path, rule core.Policy) bool {
	getChild := func(path core.Path) string { return strings.SplitAfter(string(path[len(rule.Prefix):]), "/")[0] }
	child := getChild(path)
	if child == "" || rule.KeepLastCount == 0 {
		return rule.KeepLastCount > 0
	}
	var written core.Timestamp
	creations := map[string][]core.Timestamp{}
	for otherPath, file := range h.files {
		if h.findRule(otherPath) != rule {
			continue
		}
		if other := getChild(otherPath); other == child {
			written = max(written, file.written)
		} else if other != "" && strings.HasSuffix(other, "/") == strings.HasSuffix(child, "/") {
			creations[other] = append(creations[other], file.created)
		}
	}
	maps.DeleteFunc(creations, func(other string, times []core.Timestamp) bool {
		return h.findCreation(rule.Prefix+core.Path(other), slices.Min(times)) < written
	})
	return len(creations) < rule.KeepLastCount || time.Since(written.Time()) < rule.MaxAge
}

func (h *history) isExpired(path core.Path) bool {
	rule, ageStart := h.findRule(path), h.files[path].written
	if rule.IsSinceRead {
		ageStart = h.files[path].used
	}
	return rule.HasRetention() && time.Since(ageStart.Time()) >= rule.MaxAge && !h.isKeptByCount(path, rule)
}

// checkDeletes requires that only expired files are absent and, if isFinal, that all of them are.
func (h *history) checkDeletes(isFinal bool) {
	stored, log := listPaths(h.t, h.member, h.root), strings.Join(h.log, "\n")
	for path := range h.files {
		isDeleted := !slices.Contains(stored, path)
		if isDeleted || isFinal {
			require.Equal(h.t, h.isExpired(path), isDeleted, "delete of %q after:\n%s", path, log)
		}
		switch {
		case h.previewedPrefix == "" || h.findRule(path).Prefix != h.previewedPrefix:
		case isDeleted:
			require.Contains(h.t, h.previewLater, path, log)
		default:
			require.NotContains(h.t, h.previewNow, path, log)
		}
	}
	for path := range h.files {
		if !slices.Contains(stored, path) {
			h.deleteFile(path)
		}
	}
	h.previewedPrefix = ""
}

func TestRetentionMatchesModel(t *testing.T) {
	for index := range uint64(clusterCount) {
		synctest.Test(t, func(t *testing.T) { runHistories(t, index*historiesInCluster) })
	}
}

func runHistories(t *testing.T, firstSeed uint64) {
	member := nodetest.Start(t, 3, func(config *node.Config) { config.Balance.SplitRows = 24 }).Nodes[1]
	var histories []*history
	for seed := firstSeed; seed < firstSeed+historiesInCluster; seed++ {
		histories = append(histories, &history{
			t: t, member: member, random: rand.New(rand.NewPCG(seed, 0)), root: core.Path(fmt.Sprint(seed, "/")),
			files: map[core.Path]modelFile{},
			rules: map[core.Path]core.Policy{},
		})
	}
	for range roundCount {
		sleepUntilBetweenScans(roundDuration)
		for _, h := range histories {
			h.checkDeletes(false)
			for range operationsInRound {
				h.changeFile()
			}
			if h.random.IntN(2) == 0 {
				h.changeRule()
			}
		}
	}
	for _, duration := range []time.Duration{roundDuration, 2 * maxModelAge} {
		sleepUntilBetweenScans(duration)
		for _, h := range histories {
			h.checkDeletes(duration > maxModelAge)
		}
	}
}

// sleepUntilBetweenScans sleeps for at most duration. Scans start at multiples of 5 s, and it ends 2 s after one, so
// that no delete is concurrent with the operations of a round.
func sleepUntilBetweenScans(duration time.Duration) {
	const scanInterval, offset = 5 * time.Second, 2 * time.Second
	time.Sleep(time.Until(time.Now().Add(duration - offset).Truncate(scanInterval).Add(offset)))
}
