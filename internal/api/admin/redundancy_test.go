package admin_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/background/fsck"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// sampleFiles has content that is coded, too small for a code, and too small only after compression.
var sampleFiles = map[string]string{
	"large":        generateContent(600 << 10),
	"small":        generateContent(1000),
	"compressible": strings.Repeat("0", 600<<10),
}

func generateContent(size int) string {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return string(content)
}

func hashSample(path string) core.Fingerprint { return sha256.Sum256([]byte(sampleFiles[path])) }

func shortenTimeouts(config *node.Config) {
	config.EpochInterval, config.DeadTimeout = time.Second, 10*time.Second
}

// runWithSamples runs test once sampleFiles have converged on 8 hosts.
func runWithSamples(t *testing.T, test func(*testing.T, *fixture), options ...nodetest.Option) {
	runWithCluster(t, 8, func(t *testing.T, f *fixture) {
		f.saveSamples()
		f.waitForConvergence()
		test(t, f)
	}, append(options, shortenTimeouts)...)
}

func (f *fixture) saveSamples() {
	for path, content := range sampleFiles {
		f.saveFile(path, content)
	}
}

func (f *fixture) waitForConvergence() {
	f.t.Helper()
	f.WaitUntil(func() error {
		time.Sleep(time.Second)
		report, err := f.Nodes[0].Fsck.Run(f.t.Context(), false)
		if err == nil && !report.Converged {
			err = fmt.Errorf("fsck reports %v", report.Problems)
		}
		return err
	})
	f.requireSamples()
}

func (f *fixture) requireSamples() {
	f.t.Helper()
	for path, expected := range sampleFiles {
		_, reader, err := f.Nodes[0].Volume.Get(f.t.Context(), core.Path(path), nil)
		require.NoError(f.t, err, path)
		content, err := io.ReadAll(reader)
		require.NoError(f.t, errors.Join(err, reader.Close()), path)
		require.True(f.t, string(content) == expected, path)
	}
}

func (f *fixture) fetchRedundancy() schema.Redundancy {
	return fetchJSON[schema.Status](f, "GET /v1/status").Redundancy
}

func (f *fixture) fetchStorage(path string) schema.Storage {
	return fetchJSON[schema.Storage](f, "GET /v1/storage/"+hashSample(path).String())
}

// listFragmentHolders returns the positions of the running nodes with a fragment of "large", and the blob keys.
func (f *fixture) listFragmentHolders() (positions []int, keys []blob.Key) {
	stored, _, err := f.Nodes[0].LocateContent(f.t.Context(), hashSample("large"))
	require.NoError(f.t, err)
	for position, holder := range slices.Backward(f.Nodes) {
		for _, fragment := range stored.Encoding.Fragments {
			if holder != nil && holder.ID() == fragment.Node {
				positions = append(positions, position)
				keys = append(keys, blob.Key{Fingerprint: stored.Fingerprint, ID: fragment.Blob})
			}
		}
	}
	return positions, keys
}

func (f *fixture) deleteFragments(count int) {
	positions, keys := f.listFragmentHolders()
	for rank, position := range positions[:count] {
		require.NoError(f.t, f.Nodes[position].Blobs.Delete(keys[rank:rank+1]))
	}
}

func TestNewContentGetsItsFinalScheme(t *testing.T) {
	runWithCluster(t, 8, func(t *testing.T, f *fixture) {
		f.WaitUntil(func() error {
			if tolerance := f.fetchRedundancy().ToleratedHostFailures; tolerance != 2 {
				return fmt.Errorf("the empty cluster tolerates %d failures", tolerance)
			}
			return nil
		})
		time.Sleep(10 * time.Second) // The count is an estimate while the balancer moves the first leaders.
		f.saveSamples()
		time.Sleep(800 * time.Millisecond) // The index gets the refs, and no encoding is due yet.
		expected := schema.Redundancy{
			EncodingQueuedCount: 2, Scheme: "rs(4,2)", ZoneCount: 1,
			ToleratedHostFailures: 2, ConvergedToleratedHostFailures: 2, ExpectedToleratedHostFailures: 2,
		}
		actual := f.fetchRedundancy()
		require.LessOrEqual(t, actual.EncodingBacklogSeconds, int64(1))
		actual.EncodingBacklogSeconds = 0
		require.Equal(t, expected, actual)
		require.EqualValues(t, 2,
			fetchJSON[fsck.Report](f, "GET /v1/fsck").Problems[string(fsck.AwaitingEncoding)].Count)

		f.waitForConvergence()
		expected.EncodingQueuedCount = 0
		require.Equal(t, expected, f.fetchRedundancy())
		require.Equal(t, "rs(4,2)", f.fetchStorage("large").Scheme)
		require.Len(t, f.fetchStorage("large").Hosts, 6)
		require.Equal(t, "replicas(3)", f.fetchStorage("compressible").Scheme)
		require.Equal(t, "replicas(3)", f.fetchStorage("small").Scheme)
		require.EqualValues(t, 1000, f.fetchStorage("small").StoredSize)
		f.requireCode(http.StatusBadRequest, "GET /v1/storage/123")
	}, shortenTimeouts)
}

func TestContentSurvivesTwoPairsOfLostHosts(t *testing.T) {
	runWithSamples(t, func(t *testing.T, f *fixture) {
		stopTwoHolders := func() {
			positions, _ := f.listFragmentHolders()
			for rank, position := range positions[:2] {
				f.StopNode(position)
				time.Sleep(4 * time.Second)
				require.Equal(t, 1-rank, f.fetchRedundancy().ToleratedHostFailures)
			}
			f.requireSamples()
		}
		stopTwoHolders()
		f.waitForConvergence()
		f.waitForProblems("node_dead")
		// fsck can end at the instant of a handover, and a new leader counts as queued until it has measured its shard.
		synctest.Wait() // No time passes.
		require.Equal(t, 2, f.fetchRedundancy().ToleratedHostFailures)
		stopTwoHolders()
	})
}

func TestCodeFollowsTheClusterSize(t *testing.T) {
	runWithSamples(t, func(t *testing.T, f *fixture) {
		for range 3 {
			f.AddNode()
		}
		f.WaitUntilReady()
		f.waitForConvergence()
		require.Equal(t, "rs(6,3)", f.fetchStorage("large").Scheme)
		for _, step := range []struct {
			hostCount int
			scheme    string
		}{{8, "rs(4,2)"}, {3, "replicas(3)"}} {
			for _, drained := range f.Nodes[step.hostCount:] {
				require.NoError(t, f.Nodes[0].DrainMember(t.Context(), drained.ID()))
			}
			f.waitForConvergence()
			require.Equal(t, step.scheme, f.fetchStorage("large").Scheme)
		}
	})
}

// TestSavesRestoreCodedContent covers safety rule 7: a link needs one fragment more than a read does.
func TestSavesRestoreCodedContent(t *testing.T) {
	runWithSamples(t, func(t *testing.T, f *fixture) {
		request := volume.LinkRequest{Fingerprint: hashSample("large"), Size: core.UnknownSize, CanUpload: true}
		request.Path = "linked"
		linkContent := func() error {
			_, err := f.Nodes[0].Volume.Link(t.Context(), request)
			return err
		}
		f.deleteFragments(1)
		require.NoError(t, linkContent())
		require.Len(t, f.fetchStorage("large").Hosts, 6)

		f.deleteFragments(2)
		require.NoError(t, linkContent())
		stored := f.locateContent(sampleFiles["large"])
		probed := redundancy.NewProbeResult(stored, func(location core.Location) core.Presence {
			holder := f.Nodes[slices.Index(f.listNodeIDs(), location.Node)]
			if holder.Blobs.CheckPresence(blob.Key{Fingerprint: stored.Fingerprint, ID: location.Blob}) != nil {
				return core.Missing
			}
			return core.Present
		})
		require.True(t, probed.IsDurable(f.Nodes[0].Mirror), "the link has waited for a fragment")
		require.Empty(t, stored.Replicas)
		f.waitForConvergence()

		f.deleteFragments(3)
		require.ErrorIs(t, linkContent(), volume.ErrUnconfirmed)
		require.ErrorIs(t, f.Nodes[0].Volume.CheckContent(t.Context(), request.Fingerprint), core.ErrContentMissing)
		require.EqualValues(t, 1, fetchJSON[fsck.Report](f, "GET /v1/fsck").Problems[string(fsck.LostEntries)].Count)
		f.saveFile("again", sampleFiles["large"])
		f.waitForConvergence()
		require.Len(t, f.fetchStorage("large").Hosts, 6)
	})
}

func TestFragmentsReturnToTheirZone(t *testing.T) {
	assignZone := func(config *node.Config) { config.Zone = fmt.Sprint(config.Host[len("host-")] % 3) }
	runWithSamples(t, func(t *testing.T, f *fixture) {
		require.True(t, f.fetchRedundancy().SchemeSurvivesZoneLoss)
		zone, usualScheme := []int{2, 5}, f.fetchStorage("large").Scheme
		for _, position := range zone {
			f.StopNode(position)
		}
		f.requireSamples()
		f.waitForConvergence()
		require.NotContains(t, f.fetchStorage("large").Hosts, "host-2")

		for _, position := range zone {
			require.NoError(t, f.StartNode(position))
		}
		f.WaitUntilReady()
		f.waitForProblems()
		// The code for two zones survives the loss of any zone, so it is no problem, and is replaced in the background.
		require.Eventually(t, func() bool { return f.fetchStorage("large").Scheme == usualScheme }, 10*time.Minute, time.Second)
		require.Subset(t, f.fetchStorage("large").Hosts, []string{"host-2", "host-5"})
	}, assignZone)
}

func TestRebalancingMovesOneFragment(t *testing.T) {
	runWithSamples(t, func(t *testing.T, f *fixture) {
		positions, keys := f.listFragmentHolders()
		full := f.Nodes[positions[0]]
		require.Equal(t, []bool{true},
			full.Repairer.RepairAll(t.Context(), []core.Fingerprint{hashSample("large")}, full.ID()))
		f.waitForConvergence()
		movedPositions, movedKeys := f.listFragmentHolders()
		require.NotContains(t, movedPositions, positions[0])
		require.Subset(t, movedKeys, keys[1:])
	})
}

func TestFragmentSurvivesTheLossOfItsNodeID(t *testing.T) {
	runWithSamples(t, func(t *testing.T, f *fixture) {
		positions, keys := f.listFragmentHolders()
		f.deleteFragments(2)
		f.StopNode(positions[2])
		require.NoError(t, f.Disks[positions[2]].RemoveAll("/data/metadata"))
		require.NoError(t, f.StartNode(positions[2]))
		f.waitForConvergence()
		_, repairedKeys := f.listFragmentHolders()
		require.Subset(t, repairedKeys, keys[3:])
		require.NotContains(t, repairedKeys, keys[2], "the deletion of that blob ID was queued")
	})
}
