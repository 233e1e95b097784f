package namespace_test

import (
	"cmp"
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
	"github.com/wutong-build/dedupvol/internal/service/fence"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

var buildRange = shard.KeyRange{Start: "ci/0", End: "ci/:"}

// stripeFixture is a cluster in which the paths under "ci/" and the stripes are in different shards.
type stripeFixture struct {
	*testing.T
	*nodetest.Cluster
	client namespace.Client
	// initialShards are those from before any striping.
	initialShards []shard.Descriptor
}

func runStripeTest(t *testing.T, splitRows int64, test func(*testing.T, stripeFixture)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3, func(config *node.Config) {
			config.Balance.SplitRows, config.Balance.CheckInterval = splitRows, time.Second
		})
		f := stripeFixture{T: t, Cluster: cluster, client: namespace.NewClient(cluster.Nodes[0].Router)}
		var files []core.File
		for index := range splitRows + 1 {
			files = append(files, core.File{Path: core.Path(fmt.Sprintf("x/%04d", index))})
		}
		require.NoError(t, f.client.LinkFiles(t.Context(), files))
		f.waitForShards(2)
		f.initialShards = cluster.Nodes[0].Router.Map().List(shard.Namespace)
		test(t, f)
	})
}

func (f stripeFixture) waitForShards(count int) {
	f.WaitUntil(func() error {
		if actual := len(f.Nodes[0].Router.Map().List(shard.Namespace)); actual < count {
			return fmt.Errorf("the namespace has %d shards", actual)
		}
		return nil
	})
}

// newStaleClient returns a client that knows of no striped range.
func (f stripeFixture) newStaleClient() namespace.Client {
	shards := &routing.Map{}
	for _, descriptor := range f.initialShards {
		shards.Update(descriptor)
	}
	return namespace.NewClient(f.Nodes[1].Router.WithMap(shards))
}

func (f stripeFixture) stripeRange(keys shard.KeyRange) shard.KeyRange {
	striped, err := f.client.StripeRange(f.Context(), keys)
	require.NoError(f.T, err)
	return striped
}

func (f stripeFixture) linkPath(client namespace.Client, header fsm.Header) error {
	_, err := client.Link(f.Context(), header, core.File{Ref: core.NewID[core.RefID]()}, namespace.Evidence{}, core.Precondition{})
	return err
}

func (f stripeFixture) newHeader(path shard.Key) fsm.Header {
	return fsm.Header{Key: path, ID: core.NewID[core.CommandID](), Epoch: f.Nodes[0].Endpoint.Epochs().Now()}
}

func (f stripeFixture) listStoredPaths() (paths []core.Path) {
	for links, err := range f.client.ScanLinks(f.Context()) {
		require.NoError(f.T, err)
		for _, link := range links {
			if path := core.Path(link.Key); path.TrimStripe().HasPrefix("ci/") {
				paths = append(paths, path)
			}
		}
	}
	return paths
}

func (f stripeFixture) installPolicy(client namespace.Client, policy core.Policy) {
	source := func() (core.Policies, core.PolicyVersion) {
		return core.Policies{policy}, core.PolicyVersion{Sequence: 100}
	}
	require.NoError(f.T, client.InstallProtections(f.Context(), source, policy.Prefix))
}

func TestScansOfStripedPathsMatchTheModel(t *testing.T) {
	runStripeTest(t, 60, func(t *testing.T, f stripeFixture) {
		random, model := rand.New(rand.NewPCG(1, 0)), usageModel{}
		generatePath := func(length int) core.Path {
			path := core.Path("ci/")
			for range length {
				path += []core.Path{"1", "2", "3", "5", "7", "/", "/", "a"}[random.IntN(8)]
			}
			return path
		}
		f.installPolicy(f.client, core.Policy{Prefix: "ci/", TrashAge: time.Hour})
		// The ranges begin and end inside directories too.
		for _, keys := range []shard.KeyRange{{Start: "ci/1/2", End: "ci/2/3"}, {Start: "ci/3", End: "ci/7"}, {Start: "ci/7/", End: "ci/70"}} {
			require.Equal(t, keys, f.stripeRange(keys))
		}
		var trashed []core.Path
		for range 500 {
			file := core.File{Path: generatePath(1+random.IntN(4)) + "f", Size: 1 + random.Int64N(100), Fingerprint: core.Fingerprint{1}}
			file.Attributes.ContentType = fmt.Sprint(random.Int())
			if _, exists := model[file.Path]; exists {
				trashed = append(trashed, file.Path)
			}
			model[file.Path] = file
			require.NoError(t, f.client.LinkFiles(t.Context(), []core.File{file}))
			time.Sleep(time.Millisecond)
		}
		f.waitForShards(8)
		stored := f.listStoredPaths()
		require.Greater(t, len(slices.DeleteFunc(stored, func(path core.Path) bool { return path.GetStripe() == "" })), 100)

		paths := slices.Sorted(maps.Keys(model))
		for range 60 {
			request := core.ListRequest{
				Prefix: generatePath(random.IntN(2)), After: generatePath(random.IntN(3)),
				Delimiter: []string{"", "/", "3/"}[random.IntN(3)], Limit: 1 + random.IntN([]int{8, 300}[random.IntN(2)]),
			}
			requirePages(t, f.newStaleClient(), request, listModel(paths, request))
		}

		slices.Sort(trashed)
		var listed []core.Path
		for client, cursor := f.newStaleClient(), (namespace.TrashCursor{}); ; {
			page, next, err := client.ListTrash(t.Context(), "ci/", cursor)
			require.NoError(t, err)
			for _, version := range page {
				listed = append(listed, version.File.Path)
				require.NoError(t, f.client.Purge(t.Context(), version.File.Path, version.File.Ref))
			}
			if cursor = next; len(page) == 0 {
				break
			}
		}
		require.Equal(t, trashed, listed)

		for _, prefix := range []core.Path{"ci/", "ci/1/", "ci/3", "ci/5/"} {
			model.requireUsage(t, f.newStaleClient(), prefix)
		}
		for path := range model {
			resolution, err := f.newStaleClient().Resolve(t.Context(), path)
			require.NoError(t, err)
			require.Equal(t, path, resolution.File.Path)
			model[path] = resolution.File
		}
		now := core.NewTimestamp(time.Now())
		for _, count := range []int{1, 3, 20} {
			model.requireCutoffs(t, f.newStaleClient(), namespace.Siblings{Prefix: "ci/", Excluded: []core.Path{"ci/5/"}}, count, now, nil)
			model.requireCutoffs(t, f.newStaleClient(), namespace.Siblings{Prefix: "ci/3"}, count, now, nil)
		}
		var aged []core.Path
		for client, page, isFirst := f.newStaleClient(), (namespace.AgedPage{}), true; isFirst || page.Next != ""; isFirst = false {
			var err error
			page, err = client.ListAged(t.Context(), core.Policy{Prefix: "ci/", MaxAge: time.Second}, now.Add(time.Hour), page.Next, "")
			require.NoError(t, err)
			for _, file := range page.Files {
				aged = append(aged, file.Path)
			}
		}
		require.ElementsMatch(t, paths, aged)
	})
}

func TestManyVersionsOfAStripedPathSpanPagesOfTheTrash(t *testing.T) {
	runStripeTest(t, 2000, func(t *testing.T, f stripeFixture) {
		const versionCount = 2 * core.MaxListLimit / core.StripeCount
		f.installPolicy(f.client, core.Policy{Prefix: "ci/", TrashAge: time.Hour})
		f.stripeRange(buildRange)
		for version := range versionCount + 1 {
			attributes := core.Attributes{ContentType: fmt.Sprint(version)}
			require.NoError(t, f.client.LinkFiles(t.Context(), []core.File{{Path: "ci/1", Attributes: attributes}, {Path: "ci/2", Attributes: attributes}}))
		}
		var versions []namespace.TrashedFile
		for cursor, isFirst := (namespace.TrashCursor{}), true; isFirst || cursor.Path != ""; isFirst = false {
			page, next, err := f.client.ListTrash(t.Context(), "", cursor)
			require.NoError(t, err)
			versions, cursor = append(versions, page...), next
		}
		require.Len(t, versions, 2*versionCount)
		for index := range versions[1:] {
			previous, next := &versions[index].File, &versions[index+1].File
			require.Negative(t, cmp.Or(cmp.Compare(previous.Path, next.Path), slices.Compare(previous.Ref[:], next.Ref[:])))
		}
	})
}

func TestStripedRangeBeginsAfterTheLastRowOfAnyTable(t *testing.T) {
	runStripeTest(t, 10, func(t *testing.T, f stripeFixture) {
		require.NoError(t, f.linkPath(f.client, f.newHeader("ci/1")))
		commit, err := f.client.PrepareStripes(t.Context(), buildRange)
		require.NoError(t, err)
		// Only the recorded results remain of this path.
		link := f.newHeader("ci/3")
		require.NoError(t, f.linkPath(f.client, link))
		require.NoError(t, f.client.UnlinkPaths(t.Context(), []core.Path{"ci/3"}))
		striped, err := commit()
		require.NoError(t, err)
		require.Equal(t, shard.KeyRange{Start: "ci/3\x01", End: buildRange.End}, striped)

		for _, header := range []fsm.Header{link, f.newHeader("ci/2"), f.newHeader("ci/4"), f.newHeader("ci/latest")} {
			require.NoError(t, f.linkPath(f.newStaleClient(), header))
		}
		require.Equal(t, []core.Path{"ci/1", "ci/2", "ci/latest", core.Path("ci/4").AddStripe()}, f.listStoredPaths())
		_, err = f.client.Resolve(t.Context(), "ci/5")
		require.EqualError(t, err, core.ErrNotFound.Error()+`: path "ci/5"`)
		_, err = commit()
		require.ErrorIs(t, err, core.ErrPrecondition)
	})
}

func TestStripesInheritFloorsAndProtections(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(stripeFixture, fsm.Header)
		expected error
	}{
		"floor": {func(f stripeFixture, header fsm.Header) {
			namespace.RefResolver.Resolve(f.Context(), f.Nodes[0].Router, []fence.Item{{Key: header.Key, Epoch: header.Epoch}})
		}, core.ErrFenced},
		"protection": {func(f stripeFixture, _ fsm.Header) {
			f.installPolicy(f.client, core.Policy{Prefix: "ci/", IsImmutable: true})
		}, core.ErrImmutable},
	} {
		runStripeTest(t, 10, func(t *testing.T, f stripeFixture) {
			header := f.newHeader("ci/1")
			commit, err := f.client.PrepareStripes(t.Context(), buildRange)
			require.NoError(t, err)
			test.change(f, header)
			_, err = commit()
			require.ErrorIs(t, err, core.ErrPrecondition, name)
			f.stripeRange(buildRange)
			err = f.linkPath(f.client, header)
			require.ErrorIs(t, cmp.Or(err, f.client.UnlinkPaths(t.Context(), []core.Path{"ci/1"})), test.expected, name)
		})
	}
}

func TestLaterProtectionReachesTheStripes(t *testing.T) {
	runStripeTest(t, 10, func(t *testing.T, f stripeFixture) {
		f.stripeRange(buildRange)
		require.NoError(t, f.linkPath(f.client, f.newHeader("ci/1")))
		f.installPolicy(f.newStaleClient(), core.Policy{Prefix: "ci/", IsImmutable: true})
		err := f.client.UnlinkPaths(t.Context(), []core.Path{"ci/1"})
		require.ErrorIs(t, err, core.ErrImmutable)
		require.ErrorContains(t, err, `"ci/1" exists`)
	})
}

func TestStripedRangeSurvivesAMerge(t *testing.T) {
	runStripeTest(t, 16, func(t *testing.T, f stripeFixture) {
		f.stripeRange(shard.KeyRange{Start: "y/0", End: "y/:"})
		require.NoError(t, f.linkPath(f.client, f.newHeader("y/1")))
		listing, err := f.client.List(t.Context(), core.ListRequest{Prefix: "x/"})
		require.NoError(t, err)
		for _, file := range listing.Files {
			require.NoError(t, f.client.UnlinkPaths(t.Context(), []core.Path{file.Path}))
		}
		time.Sleep(20 * time.Second)
		require.Len(t, f.Nodes[0].Router.Map().List(shard.Namespace), 1)
		requirePages(t, f.newStaleClient(), core.ListRequest{Limit: 10}, []core.Path{"y/1"})
	})
}

func TestForcedRecoveryKeepsAStripedRangeThatTheSurvivorMissed(t *testing.T) {
	runStripeTest(t, 10, func(t *testing.T, f stripeFixture) {
		savePath := func(through *node.Node, path core.Path) {
			_, err := through.Volume.Put(t.Context(), volume.PutRequest{Target: volume.Target{Path: path}, Body: strings.NewReader("")})
			require.NoError(t, err)
		}
		require.NoError(t, f.linkPath(f.client, fsm.Header{Key: "ci/5"}))
		time.Sleep(time.Minute)
		f.StopNode(0)
		other := namespace.NewClient(f.Nodes[1].Router)
		require.NoError(t, other.UnlinkPaths(t.Context(), []core.Path{"ci/5"}))
		striped, err := other.StripeRange(t.Context(), buildRange)
		require.NoError(t, err)
		require.Equal(t, buildRange, striped)
		described, _ := f.Nodes[1].Router.Map().Lookup(shard.Namespace, buildRange.Start)
		lost := []core.NodeID{f.Nodes[1].ID(), f.Nodes[2].ID()}
		f.StopNode(1)
		f.StopNode(2)

		require.NoError(t, f.StartNode(0))
		survivor := f.Nodes[0]
		survivor.Router.Map().Update(described) // A node without a replica of the shard knows as much.
		_, err = survivor.ForceRecovery(t.Context(), lost)
		require.NoError(t, err)
		f.AddNode()
		f.WaitUntilReady()
		savePath(survivor, "ci/6")
		f.client = namespace.NewClient(survivor.Router)
		require.Equal(t, []core.Path{core.Path("ci/6").AddStripe()}, f.listStoredPaths())
	})
}

func TestSimilarNamesFillTheStripesEvenly(t *testing.T) {
	require.Equal(t, core.Path("\xfeaci/1/a"), core.Path("ci/1/a").AddStripe(), "the hash is part of the disk format")
	for _, format := range []string{"ci/%d/a", "ci/1/%04x", "ci/%d0000"} {
		counts := map[core.Path]int{}
		for index := range 200 * core.StripeCount {
			counts[core.Path(fmt.Sprintf(format, index)).AddStripe().GetStripe()]++
		}
		for index := range core.StripeCount {
			require.InDelta(t, 200, counts[core.FormatStripe(index)], 50, format)
		}
	}
}
