package volume_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

const (
	siteCount     = 3
	siteRoundTrip = 60 * time.Millisecond
)

// fifteenHosts has the site of each host. Those fit rs(8,4).
var fifteenHosts = strings.Repeat("abc", 5)

// siteTraffic counts the bytes on streams between sites, which carry all blocks and cells.
type siteTraffic struct{ byteCount atomic.Int64 }

func (s *siteTraffic) wrapTransport(config *node.Config) {
	config.Transport = countingTransport{config.Transport, config.Site, s}
}

type countingTransport struct {
	rpc.Transport
	site    string
	traffic *siteTraffic
}

func (t countingTransport) OpenStream(ctx context.Context, address string) (rpc.FrameStream, error) {
	stream, err := t.Transport.OpenStream(ctx, address)
	var index int
	_, _ = fmt.Sscanf(address, "node-%d", &index)
	if err != nil || fifteenHosts[index:index+1] == t.site {
		return stream, err
	}
	return countingStream{stream, t.traffic}, nil
}

type countingStream struct {
	rpc.FrameStream
	traffic *siteTraffic
}

func (s countingStream) SendFrame(kind byte, payload []byte) error {
	s.traffic.byteCount.Add(int64(len(payload)))
	return s.FrameStream.SendFrame(kind, payload)
}

func (s countingStream) ReceiveFrame(buffer []byte) (byte, []byte, error) {
	kind, payload, err := s.FrameStream.ReceiveFrame(buffer)
	s.traffic.byteCount.Add(int64(len(payload)))
	return kind, payload, err
}

// runInSites gives each site the prefix of its name as a home.
func runInSites(t *testing.T, test func(c testCluster, traffic *siteTraffic)) {
	synctest.Test(t, func(t *testing.T) {
		traffic := &siteTraffic{}
		c := testCluster{t, nodetest.Start(t, len(fifteenHosts), nodetest.AssignSites(fifteenHosts), traffic.wrapTransport,
			func(config *node.Config) {
				disableScrubber(config)
				config.DeadTimeout, config.Maintenance.ReclaimDelay, config.Content.CacheBytes = 20*time.Second, 2*time.Minute, 64<<20
			})}
		c.SetSiteRoundTrip(fifteenHosts, siteRoundTrip)
		for _, site := range fifteenHosts[:siteCount] {
			home := core.Policy{Prefix: core.Path(site) + "/", HomeSite: string(site)}
			require.NoError(t, c.Nodes[0].Control.UpdatePolicy(t.Context(), control.HomeSitePart, home))
		}
		time.Sleep(90 * time.Second)
		test(c, traffic)
	})
}

// countLeaders returns the number of shards of kind that each site leads, among those that contain key unless it is empty.
func (c testCluster) countLeaders(kind shard.Kind, key shard.Key) map[string]int {
	counts := map[string]int{}
	for index, running := range c.Nodes {
		if running == nil {
			continue
		}
		for _, status := range running.Shards.ListStatuses() {
			if status.IsLeader && status.Descriptor.Kind == kind && (key == "" || status.Descriptor.Contains(key)) {
				counts[fifteenHosts[index:index+1]]++
			}
		}
	}
	return counts
}

func generateNamedData(name string, size int) []byte {
	data := generateData(size)
	copy(data, name)
	return data
}

func TestRequestsInTheirHomeSiteTakeFewRoundTrips(t *testing.T) {
	runInSites(t, func(c testCluster, _ *siteTraffic) {
		require.Len(c, c.countLeaders(shard.Index, ""), siteCount)
		totals := map[string]time.Duration{}
		for index := range c.Nodes {
			path := core.Path(fmt.Sprintf("%c/%d", fifteenHosts[index], index))
			data := generateNamedData(string(path), 16<<10)
			for _, coordinator := range []int{index, index + 1} { // A router learns the time of a leader.
				c.putFile(coordinator, core.Path(fmt.Sprint(path, ".", coordinator)), nil)
			}
			for _, request := range []struct {
				name           string
				roundTripCount int
				send           func()
			}{
				{"new", 2, func() { c.putFile(index, path, data) }},
				{"read", 1, func() { c.requireContent(index+siteCount, path, data) }},
				{"duplicate", 2, func() { assert.True(c, c.putFile(index+2*siteCount, path+".copy", data).Deduplicated) }},
				{"read elsewhere", 1, func() { c.requireContent(index+1, path, data) }},
				{"new elsewhere", 3, func() { c.putFile(index+1, path+".other", data[:len(data)-1]) }},
			} {
				start := time.Now()
				request.send()
				totals[request.name] += time.Since(start) / time.Duration(len(c.Nodes))
				limit := time.Duration(request.roundTripCount)*siteRoundTrip + 5*time.Millisecond
				assert.LessOrEqual(c, time.Since(start), limit, "%s %s", request.name, path)
				time.Sleep(500 * time.Millisecond)
				if request.name == "read" { // The third replica gets listed.
					time.Sleep(3 * time.Second)
				}
			}
		}
		c.Log("mean latencies:", totals)
	})
}

func TestLeadersReturnToTheirHomeSite(t *testing.T) {
	runInSites(t, func(c testCluster, _ *siteTraffic) {
		data := generateData(1000)
		c.putFile(2, "c/file", data)
		for _, key := range []shard.Key{"c/file", shard.Key(core.RegistryPrefix + "c/app:tags/latest")} {
			require.Equal(c, map[string]int{"c": 1}, c.countLeaders(shard.Namespace, key))
		}
		for index := 2; index < len(c.Nodes); index += siteCount {
			c.StopNode(index)
		}
		c.requireContent(0, "c/file", data)
		for index := 2; index < len(c.Nodes); index += siteCount {
			require.NoError(c, c.StartNode(index))
		}
		time.Sleep(time.Minute)
		require.Equal(c, map[string]int{"c": 1}, c.countLeaders(shard.Namespace, "c/file"))

		time.Sleep(2 * time.Minute)
		settled := c.Nodes[0].Mirror.ListDirectory()
		time.Sleep(time.Minute)
		require.Equal(c, settled, c.Nodes[0].Mirror.ListDirectory(), "leaders or voters keep moving")
	})
}

// measureRebuild stops the host of the last fragment of a new file, and returns the bytes between sites for each rebuilt
// one. It first passes the file and its encoding to prepare.
func (c testCluster) measureRebuild(traffic *siteTraffic, prepare func([]byte, *core.Encoding)) float64 {
	data := generateData(16 << 20)
	c.putFile(0, "a/file", data)
	c.waitForConvergence()
	encoding := c.lookUpEntry(data).Encoding
	require.Equal(c, core.Scheme{DataCount: 8, ParityCount: 4}, encoding.Scheme)
	prepare(data, encoding)
	lostIndex := len(encoding.Fragments) - 1
	if encoding.Fragments[lostIndex].Node == c.Nodes[0].ID() {
		lostIndex--
	}
	lost := encoding.Fragments[lostIndex].Node
	traffic.byteCount.Store(0)
	c.StopNode(slices.IndexFunc(c.Nodes, func(running *node.Node) bool { return running.ID() == lost }))
	require.NoError(c, c.Nodes[0].DrainMember(c.Context(), lost))
	c.WaitUntil(func() error {
		if c.lookUpEntry(data).Encoding.Fragments[lostIndex].Node == lost {
			return fmt.Errorf("the entry still lists node %s", lost)
		}
		return nil
	})
	ratio := float64(traffic.byteCount.Load()) / float64(len(data)/encoding.Scheme.DataCount)
	c.Logf("%.2f bytes between sites for each rebuilt byte", ratio)
	c.requireContent(0, "a/file", data)
	return ratio
}

func TestRebuildSendsTwoBytesBetweenSitesForEach(t *testing.T) {
	runInSites(t, func(c testCluster, traffic *siteTraffic) {
		require.InDelta(c, 2, c.measureRebuild(traffic, func([]byte, *core.Encoding) {}), 0.1)
	})
}

// The first fragment of each site is corrupt, so a rebuild in any site meets one.
func TestRebuildReadsCellsAfterAFailedPartialSum(t *testing.T) {
	runInSites(t, func(c testCluster, traffic *siteTraffic) {
		ratio := c.measureRebuild(traffic, func(data []byte, encoding *core.Encoding) {
			isCorrupt := map[string]bool{}
			for fragment, location := range encoding.Fragments[:encoding.Scheme.DataCount] {
				index := slices.IndexFunc(c.Nodes, func(running *node.Node) bool { return running.ID() == location.Node })
				if site := fifteenHosts[index : index+1]; !isCorrupt[site] {
					isCorrupt[site] = true
					require.Equal(c, 1, c.CorruptBlobs(index, data[:fragment<<20+100_000]))
				}
			}
		})
		require.Greater(c, ratio, 4.0)
	})
}

func TestPopularFileCrossesToEachSiteOnce(t *testing.T) {
	runInSites(t, func(c testCluster, traffic *siteTraffic) {
		data := generateData(8 << 20)
		c.putFile(0, "a/file", data)
		c.waitForConvergence()
		const directReadCount = 4 // Two reads make it popular, and two more start a tree.
		for index := range directReadCount {
			c.requireContent(index, "a/file", data)
		}
		traffic.byteCount.Store(0)
		var reads sync.WaitGroup
		for index := directReadCount; index < len(c.Nodes); index++ {
			reads.Go(func() { c.requireContent(index, "a/file", data) })
		}
		reads.Wait()
		ratio := float64(traffic.byteCount.Load()) / float64(len(data))
		c.Logf("%.2f copies between sites for %d readers", ratio, len(c.Nodes)-directReadCount)
		require.InDelta(c, 2.7, ratio, 0.35) // The root reads half or more of its fragments from other sites.
	})
}

// The round trip exceeds the timeout of a ping, and the delays of all hedges, in one data center.
func TestDistantSiteIsNeitherSilentNorHedged(t *testing.T) {
	runInSites(t, func(c testCluster, _ *siteTraffic) {
		c.SetSiteRoundTrip(fifteenHosts, 150*time.Millisecond)
		time.Sleep(time.Minute)
		for index, running := range c.Nodes {
			data := generateNamedData(fmt.Sprint(index), 100<<10)
			c.putFile(index, core.Path(fmt.Sprint("a/", index)), data)
			require.False(c, running.Endpoint.Silence().CheckSilence(c.Context(), c.Nodes[(index+1)%len(c.Nodes)].ID()))
		}
		time.Sleep(time.Second)
		var blobCount int64
		for _, running := range c.Nodes {
			blobCount += running.Blobs.GetUsage().BlobCount
		}
		require.EqualValues(c, 3*len(c.Nodes), blobCount)
	})
}
