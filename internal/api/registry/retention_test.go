package registry

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/opencontainers/go-digest"
	imagespec "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/control"
)

// buildInventory takes lines "PATH OWNER MODIFIED LAST_READ", in which a capital letter stands for the
// hexadecimal digest of a manifest, and times are in hours.
func buildInventory(t *testing.T, lines ...string) (_ inventory, abbreviations *strings.Replacer) {
	var toDigests, toLetters []string
	for letter := 'A'; letter <= 'Z'; letter++ {
		encoded := digest.FromString(string(letter)).Encoded()
		toDigests, toLetters = append(toDigests, string(letter), encoded), append(toLetters, encoded, string(letter))
	}
	graph := inventory{}
	for _, line := range lines {
		var path, owner string
		var modified, lastRead int
		_, err := fmt.Sscan(strings.NewReplacer(toDigests...).Replace(line), &path, &owner, &modified, &lastRead)
		require.NoError(t, err)
		graph.addFile(core.File{
			Path: repository{name: "app"}.joinPath(path), Modified: convertHours(modified),
			LastRead:   convertHours(lastRead),
			Attributes: core.Attributes{Metadata: map[string]string{keyDigest: "sha256:" + owner, keyIsReferrer: "false"}},
		})
	}
	return graph, strings.NewReplacer(append(toLetters, "app:", "", "app@sha256:", "")...)
}

func convertHours(count int) core.Timestamp {
	return core.Timestamp(0).Add(time.Duration(count) * time.Hour)
}

func TestPlanRetention(t *testing.T) {
	graph, abbreviations := buildInventory(t,
		"manifests/sha256:A A 10 0", "manifests/sha256:B B 20 99", "manifests/sha256:I I 30 0", // tagged
		"manifests/sha256:C C 1 0", "manifests/sha256:R R 1 0", "manifests/sha256:S S 1 0", // parts of I
		"manifests/sha256:U U 1 0", "manifests/sha256:V V 2 0", "manifests/sha256:Y Y 95 0", // untagged
		"parents/sha256:C/1 I 30 0", "referrers/sha256:C/sha256:R/1 R 1 0",
		"tags/a A 10 0", "tags/b B 20 0", "tags/i I 30 0", "tags/sha256-I.sig S 40 0",
		"tags/concurrent Z 1 0",
	)
	for name, test := range map[string]struct {
		rule core.Policy
		// refused is an item whose delete fails.
		refused string
		// expected lists the deletes of each round.
		expected []string
	}{
		"age":             {expected: []string{"a b i U V", "A B I", "sha256-I.sig C", "R S"}},
		"untagged":        {rule: core.Policy{IsUntaggedOnly: true}, expected: []string{"U V"}},
		"last untagged":   {rule: core.Policy{IsUntaggedOnly: true, KeepLastCount: 1}, expected: []string{"U"}},
		"last tags":       {rule: core.Policy{KeepLastCount: 2}, expected: []string{"a U V", "A"}},
		"since read":      {rule: core.Policy{IsSinceRead: true, KeepLastCount: 1}, expected: []string{"a U V", "A"}},
		"tag is moved":    {refused: "i", expected: []string{"a b U V", "A B"}},
		"child is in use": {refused: "C", expected: []string{"a b i U V", "A B I", "sha256-I.sig", "S"}},
	} {
		test.rule.MaxAge = 10 * time.Hour
		plan, isDeleted := planRetention(graph, &test.rule, convertHours(100)), map[core.Path]bool{}
		for _, expected := range append(test.expected, "") {
			var deleted []string
			deleteFile := func(file core.File) {
				if item := abbreviations.Replace(file.Path.GetImageReference()); item != test.refused {
					deleted, isDeleted[file.Path] = append(deleted, item), true
				}
			}
			ready := plan.takeReady(isDeleted)
			for _, tag := range ready.tags {
				deleteFile(tag.file)
			}
			for _, node := range ready.manifests {
				deleteFile(node.file)
			}
			require.ElementsMatch(t, strings.Fields(expected), deleted, name)
		}
	}
}

func TestRewriteOfManifestKeepsTagsUnderReadRule(t *testing.T) {
	graph, _ := buildInventory(t, "manifests/sha256:A A 99 0", "tags/old A 1 0")
	rule := core.Policy{MaxAge: 10 * time.Hour, IsSinceRead: true}
	require.Empty(t, planRetention(graph, &rule, convertHours(100)).tags)
}

// applyRule makes one pass at a time when everything is old, so that no age can hide a race.
func (i testImage) applyRule(rule core.Policy) error {
	rule.MaxAge = time.Second
	pass := retentionPass{
		repository: repository{i.getVolume(), i.name}, rule: &rule, now: computeExpiry(time.Hour),
		confirmRule: func(context.Context) error { return nil }, logger: slog.New(slog.DiscardHandler),
	}
	return pass.applyRule(i.t.Context())
}

func (i testImage) expireUntagged() error { return i.applyRule(core.Policy{IsUntaggedOnly: true}) }

func (i testImage) pushUntagged() {
	i.requireStatus(201, "PUT", formatManifestURL(i.name, i.manifest), i.manifest)
}

func TestRetentionFreesOnlyTheLayersOfExpiredImages(t *testing.T) {
	old := prepareImage(startCluster(t), "app")
	require.Equal(t, 201, old.pushManifest())
	current := old
	current.layer = []byte("new layer")
	current.manifest = encodeManifest(t, imagespec.Manifest{}, old.config, current.layer)
	current.pushBlob("app", current.layer)
	require.Equal(t, 201, current.pushManifest())

	require.NoError(t, old.expireUntagged())
	old.requireStatus(404, "GET", formatManifestURL("app", old.manifest), nil)
	old.requireStatus(404, "GET", formatBlobURL("app", old.layer), nil)
	old.requireContent(formatBlobURL("app", old.config), old.config)
	old.requireContent(formatBlobURL("app", current.layer), current.layer)
	require.NoError(t, old.applyRule(core.Policy{}))
	listing, err := old.getVolume().List(t.Context(), core.ListRequest{Prefix: rootPrefix})
	require.NoError(t, err)
	require.Empty(t, listing.Files)
}

func (i testImage) setRule(rule core.Policy) {
	rule.Prefix, rule.MaxAge, rule.CoversImages = core.Path(i.name), time.Second, true
	require.NoError(i.t, i.cluster.Nodes[0].Control.UpdatePolicy(i.t.Context(), control.RetentionPart, rule))
	for _, node := range i.cluster.Nodes {
		require.NoError(i.t, node.Mirror.Refresh(i.t.Context()))
	}
}

func TestPullDuringRetentionKeepsImage(t *testing.T) {
	image := prepareImage(startCluster(t), "app")
	rule := core.Policy{IsSinceRead: true}
	image.setRule(rule)
	image.pushUntagged()
	time.Sleep(150 * time.Millisecond) // A read within a tenth of the age is not recorded.
	url := formatManifestURL("app", image.manifest)
	paused, _ := image.withInterruption(0, func() error {
		image.sendRequest("GET", url, nil)
		return nil
	})
	require.NoError(t, paused.applyRule(rule))
	image.requireContent(url, image.manifest)
}

func TestRetentionKeepsBlobThatPushHasFound(t *testing.T) {
	image := prepareImage(startCluster(t), "app")
	image.setRule(core.Policy{})
	image.pushUntagged()
	time.Sleep(2 * time.Millisecond) // Modification times have a resolution of 1 ms.
	image.requireStatus(200, "HEAD", formatBlobURL("app", image.layer), nil)
	require.NoError(t, image.expireUntagged())
	image.requireStatus(404, "GET", formatBlobURL("app", image.config), nil)
	image.requireContent(formatBlobURL("app", image.layer), image.layer)
}

func TestRetentionKeepsChildOfFormat1Index(t *testing.T) {
	image := prepareImage(startCluster(t), "app")
	index := image.pushAsChild()
	index.storeAsFormat1Index()
	require.Equal(t, 201, index.pushManifest())
	require.NoError(t, image.expireUntagged())
	image.requireContent(formatManifestURL("app", image.manifest), image.manifest)
	require.NoError(t, image.applyRule(core.Policy{}))
	require.Empty(t, image.listPermanentPaths())
}

func TestTagPushDuringRetention(t *testing.T) {
	runAtEachWrite(t, func(image testImage, writeIndex int) (*interruptedVolume, bool) {
		image.pushUntagged()
		isAcknowledged, wasDeleted := false, false
		paused, interrupted := image.withInterruption(writeIndex, func() error {
			wasDeleted = image.sendRequest("HEAD", formatManifestURL(image.name, image.manifest), nil).Code == 404
			isAcknowledged = image.pushManifest() == 201
			return nil
		})
		require.NoError(t, paused.expireUntagged())
		require.Equal(t, isAcknowledged, image.verifyAndDelete())
		return interrupted, wasDeleted
	})
}

// The pass reads the repository at each write of the push, and deletes either at once or after the push.
func TestRetentionDuringTagPush(t *testing.T) {
	runAtEachWrite(t, func(image testImage, writeIndex int) (*interruptedVolume, bool) {
		image.pushUntagged()
		hasPlanned, hasPushed, passErr := make(chan struct{}), make(chan struct{}), make(chan error, 1)
		delayed, _ := image.withInterruption(0, func() error {
			close(hasPlanned)
			<-hasPushed
			return nil
		})
		paused, interrupted := image.withInterruption(writeIndex, func() error {
			go func() { passErr <- delayed.expireUntagged() }()
			select {
			case <-hasPlanned:
			case err := <-passErr:
				passErr <- err
			}
			return nil
		})
		require.Equal(t, 201, paused.pushManifest())
		close(hasPushed)
		if interrupted.writeCount > writeIndex {
			require.NoError(t, <-passErr)
		}
		require.True(t, image.verifyAndDelete())

		image = prepareImage(image.testClient, image.name)
		paused, interrupted = image.withInterruption(writeIndex, image.expireUntagged)
		isAcknowledged := paused.pushManifest() == 201
		tags, _ := image.listTags("/v2/" + image.name + "/tags/list")
		require.Equal(t, isAcknowledged, len(tags) == 1)
		require.Equal(t, isAcknowledged, image.verifyAndDelete())
		return interrupted, isAcknowledged
	})
}

func TestIndexPushDuringRetention(t *testing.T) {
	runAtEachWrite(t, func(image testImage, writeIndex int) (*interruptedVolume, bool) {
		image.pushUntagged()
		index, isAcknowledged := image.newIndex(describeItem(imagespec.MediaTypeImageManifest, image.manifest)), false
		paused, interrupted := image.withInterruption(writeIndex, func() error {
			isAcknowledged = index.pushManifest() == 201
			return nil
		})
		require.NoError(t, paused.expireUntagged())
		require.Equal(t, isAcknowledged, image.verifyAndDeleteWithIndex(index))
		return interrupted, isAcknowledged
	})
}

func TestCrashDuringRetention(t *testing.T) {
	runAtEachWrite(t, func(image testImage, writeIndex int) (*interruptedVolume, bool) {
		require.Equal(t, 201, image.pushManifest())
		crashing, interrupted := image.withInterruption(writeIndex, crashNode)
		require.Equal(t, crashing.applyRule(core.Policy{}) != nil, interrupted.err != nil)
		return interrupted, image.verifyAndDelete()
	})
}
