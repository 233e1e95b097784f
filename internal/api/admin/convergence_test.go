package admin_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/background/fsck"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

func (f *fixture) saveSettledFiles(count int) {
	for number := range count {
		f.saveFile(fmt.Sprint(number), fmt.Sprint(number))
	}
	time.Sleep(30 * time.Second)
}

func (f *fixture) restartNode(position int, option nodetest.Option) {
	f.StopNode(position)
	require.NoError(f.t, f.StartNode(position, option))
}

func (f *fixture) waitForProblems(expected ...string) {
	f.t.Helper()
	f.WaitUntil(func() error {
		if problems := f.fetchProblems(); !slices.Equal(slices.Sorted(maps.Keys(problems)), expected) {
			return fmt.Errorf("the status lists %v", problems)
		}
		return nil
	})
}

// requireSeparation checks that every entry and every shard spans the expected number of domains.
func (f *fixture) requireSeparation(voterDomainCount int, getDomain func(schema.Node) string) {
	f.t.Helper()
	status, domains := fetchJSON[schema.Status](f, "GET /v1/status"), map[string]string{}
	for _, member := range status.Nodes {
		domains[member.ID] = getDomain(member)
	}
	for entries, err := range index.NewClient(f.Nodes[0].Router).ScanEntries(f.t.Context()) {
		require.NoError(f.t, err)
		for _, entry := range entries {
			replicas := entry.Value.Replicas
			require.Len(f.t, replicas, 2)
			require.NotEqual(f.t, domains[replicas[0].Node.String()], domains[replicas[1].Node.String()])
		}
	}
	for _, described := range status.Shards {
		voterDomains := map[string]bool{}
		for _, voter := range described.Voters {
			voterDomains[domains[voter]] = true
		}
		require.GreaterOrEqual(f.t, len(voterDomains), voterDomainCount)
	}
}

func getHost(member schema.Node) string { return member.Host }
func getZone(member schema.Node) string { return member.Zone }

func setZone(zone string) nodetest.Option { return func(config *node.Config) { config.Zone = zone } }

func TestReplicasLeaveASharedHost(t *testing.T) {
	runWithCluster(t, 4, func(t *testing.T, f *fixture) {
		f.saveSettledFiles(60)
		sharedBytes := f.Nodes[2].Blobs.GetUsage().ContentBytes
		require.Positive(t, sharedBytes)
		f.Network.SetFaults(rpctest.Faults{MinDelay: 20 * time.Millisecond})
		f.restartNode(2, func(config *node.Config) { config.Host = "host-1" })
		require.Eventually(t, func() bool {
			return f.fetchProblems()["content_misplaced"] != schema.Problem{}
		}, time.Minute, 10*time.Millisecond)
		// A drained node refuses every handover, so it must stop, as a real one does.
		drained := f.Nodes[3]
		drained.Shards.Drain(t.Context())
		f.restartNode(3, func(*node.Config) {})

		f.waitForProblems()
		f.requireSeparation(3, getHost)
		copiedBytes := fetchJSON[schema.Status](f, "GET /v1/status").RepairCopiedBytes
		copiedBytes += drained.Repairer.Progress.CopiedBytes.Load() // The restart has reset this part of the status.
		require.LessOrEqual(t, copiedBytes, 2*sharedBytes, "a change of leader repeats a copy at most once")
	})
}

func TestReplicasLeaveASharedZone(t *testing.T) {
	runWithCluster(t, 4, func(_ *testing.T, f *fixture) {
		f.saveSettledFiles(30)
		// A second zone appears, a third one follows, and the second disappears.
		for step, zone := range []string{"second", "third", ""} {
			f.restartNode(2+step%2, setZone(zone))
			f.WaitUntilReady()
			time.Sleep(time.Second)
			f.waitForProblems()
			f.requireSeparation([]int{2, 3, 2}[step], getZone)
		}
	})
}

func TestContentSavedDuringAZoneOutageMovesAfterIt(t *testing.T) {
	runWithCluster(t, 4, func(t *testing.T, f *fixture) {
		f.Network.SetFaults(rpctest.Faults{MinDelay: 5 * time.Millisecond})
		f.AddNode(setZone("second"))
		require.Eventually(t, func() bool {
			members, _ := f.Nodes[0].Mirror.ListMembers()
			return len(members) == 5
		}, time.Minute, time.Millisecond)
		f.StopNode(4)
		time.Sleep(10 * time.Second) // The audits that the new zone triggers must not be what finds the content.
		f.saveSettledFiles(5)
		time.Sleep(30 * time.Second)
		report := fetchJSON[fsck.Report](f, "GET /v1/fsck")
		require.EqualValues(t, 5, report.Problems[string(fsck.MisplacedReplicas)].Count)
		f.waitForProblems("content_misplaced", "node_unreachable", "repair_failing")

		require.NoError(t, f.StartNode(4, setZone("second")))
		f.waitForProblems()
		f.requireSeparation(2, getZone)
	})
}

func TestSharedHostIsReportedWhileNoOtherExists(t *testing.T) {
	runWithCluster(t, 2, func(t *testing.T, f *fixture) {
		f.saveSettledFiles(1)
		f.restartNode(1, func(config *node.Config) { config.Host = "host-0" })
		f.waitForProblems("content_misplaced", "repair_failing", "too_few_hosts", "voters_misplaced")
		report := fetchJSON[fsck.Report](f, "GET /v1/fsck")
		require.Equal(t, []string{"misplaced_voters", "under_replicated"}, slices.Sorted(maps.Keys(report.Problems)))

		f.AddNode()
		f.waitForProblems()
		f.requireSeparation(2, getHost)
	})
}

func TestContainersOnOneKernelAreOneHost(t *testing.T) {
	runWithCluster(t, 4, func(t *testing.T, f *fixture) {
		f.saveSettledFiles(20)
		for _, bootID := range []string{"first boot", "second boot"} {
			for _, position := range []int{3, 2, 1} {
				f.restartNode(position, func(config *node.Config) {
					if config.BootID = bootID; position == 3 {
						config.BootID += " of another machine"
					}
					config.DefaultHost = config.Host
				})
				time.Sleep(10 * time.Second)
			}
			f.waitForProblems()
			var hosts []string
			for _, member := range fetchJSON[schema.NodeList](f, "GET /v1/nodes").Nodes {
				hosts = append(hosts, member.Host)
			}
			require.Equal(t, []string{"host-0", "host-1", "host-1", "host-3"}, hosts)
			f.requireSeparation(3, getHost)
			f.WaitUntilReady()
		}
	})
}

func TestStatusReportsLostContent(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, f *fixture) {
		f.saveSettledFiles(1)
		for _, holder := range f.Nodes {
			infos, err := holder.Blobs.Scan(blob.Key{}, 1)
			require.NoError(t, err)
			for _, info := range infos {
				require.NoError(t, holder.Blobs.Delete([]blob.Key{info.Key}))
			}
		}
		f.restartNode(1, setZone(""))
		f.waitForProblems("content_degraded", "content_lost")
		f.saveFile("again", "0")
		f.waitForProblems()
	})
}

func TestStatusReportsDanglingLinks(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, f *fixture) {
		f.saveSettledFiles(4)
		client := index.NewClient(f.Nodes[0].Router)
		for refs, err := range client.ScanRefs(t.Context(), false) {
			require.NoError(t, err)
			isIntact := func(ref index.Ref) bool { return ref.Path == "0" || ref.Path == "2" }
			client.ReleaseRefs(t.Context(), slices.DeleteFunc(refs, isIntact))
		}
		f.waitForProblems("metadata_damaged")
		for _, path := range []string{"1", "3"} {
			require.Contains(t, f.fetchProblems()["metadata_damaged"].Message, fmt.Sprintf("path %q", path))
			f.saveFile(path, path)
			time.Sleep(15 * time.Second)
		}
		require.Empty(t, f.fetchProblems())
	}, func(config *node.Config) { config.Maintenance.AuditInterval = time.Minute })
}

func TestDeletedContentDoesNotReduceTheSavedSpace(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, f *fixture) {
		f.saveFile("a", "shared")
		f.saveFile("b", "shared")
		f.saveFile("c", "larger and unshared")
		require.NoError(t, f.Nodes[0].Volume.Delete(t.Context(), volume.DeleteRequest{Path: "c"}))
		for _, expected := range []int{len("larger and unshared"), 0} {
			time.Sleep(7 * time.Second) // The acquisition, its acknowledgement and the release are gathered in turn.
			status := fetchJSON[schema.Status](f, "GET /v1/status")
			require.EqualValues(t, expected, status.ReclaimableBytes)
			require.EqualValues(t, len("shared"), status.LogicalBytes-status.DistinctBytes+status.ReclaimableBytes)
			time.Sleep(30 * time.Second)
		}
	}, func(config *node.Config) { config.Maintenance.ReclaimDelay = 10 * time.Second })
}
