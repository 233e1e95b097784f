package content

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
	"github.com/wutong-build/dedupvol/internal/platform/database"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/content/upload"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

const (
	testBlockSize  = 4096
	smallSize      = 200
	largeSize      = 40*testBlockSize + 100
	testCacheBytes = 64 * testBlockSize
)

type testNode struct {
	*Service
	address   string
	memory    *vfs.MemFS
	readCount atomic.Int64
	sentBytes atomic.Int64 // on the streams that it serves
}

// testCluster has the node with ID i+1 at index i.
type testCluster struct {
	*rpctest.Membership
	t       *testing.T
	network *rpctest.Network
	nodes   []*testNode
	random  *rand.ChaCha8
	// thirdHost has deleted the third replica of the last upload, if that had one.
	thirdHost core.NodeID
	// disks applies to the nodes that start later.
	disks     disk.Config
	readDelay atomic.Int64 // a time.Duration

	streamCount, openStreamCount atomic.Int64
}

func runWithCluster(t *testing.T, nodeCount int, test func(*testing.T, *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{t: t, network: rpctest.NewNetwork(1), random: rand.NewChaCha8([32]byte{})}
		c.Membership = rpctest.NewMembership(nodeCount)
		for _, member := range c.Members {
			c.startNode(member)
		}
		test(t, c)
	})
}

func runWithEachSize(t *testing.T, nodeCount int, test func(t *testing.T, c *testCluster, data []byte)) {
	for _, size := range []int{smallSize, largeSize} {
		t.Run(fmt.Sprintf("size=%d", size), func(t *testing.T) {
			runWithCluster(t, nodeCount, func(t *testing.T, c *testCluster) { test(t, c, c.generateData(size)) })
		})
	}
}

func (c *testCluster) startNode(member core.Member) {
	node := &testNode{address: member.Address, memory: vfs.NewMem()}
	c.t.Cleanup(func() { c.network.Detach(member.Address) })
	node.Service = startService(c.t, c, member.ID, c.network.NewTransport(member.Address), vfs.NewMem(), blob.Config{
		FS: errorfs.Wrap(node.memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpStat && strings.HasPrefix(op.Path, "/disk/") {
				core.Sleep(c.t.Context(), time.Duration(c.readDelay.Load())) // A closed disk abandons its requests.
			}
			if op.Kind == errorfs.OpFileReadAt {
				node.readCount.Add(1)
				time.Sleep(time.Microsecond + time.Duration(c.readDelay.Load()))
			}
			return nil
		})),
		Directory: "/blobs", BlockSize: testBlockSize, SegmentSize: 64 << 10, ScrubInterval: time.Hour,
		Disks: c.disks, IsDueForMove: func(blob.Info) bool { return true },
	})
	c.network.Attach(member.Address, countingHandler{node.Endpoint, c, &node.sentBytes})
	c.nodes = append(c.nodes, node)
}

func startService(
	t testing.TB, members core.Membership, id core.NodeID, peers rpc.Transport, databaseFS vfs.FS, config blob.Config,
) *Service {
	config.Epochs, config.Logger = core.NewEpochClock(time.Second), slog.New(slog.DiscardHandler)
	config.OnFatal = func(err error) { t.Error(err) }
	var err error
	config.DB, err = database.Open(database.Config{
		FS: databaseFS, Directory: config.Directory + "-db", Logger: config.Logger, OnFatal: config.OnFatal,
	})
	require.NoError(t, err)
	store, err := blob.Open(config)
	require.NoError(t, err)
	self, _ := members.GetMember(id)
	service := New(Config{
		Host: self.Host, Store: store, Endpoint: rpc.NewEndpoint(id, peers, members, config.Epochs),
		Members: members, Logger: config.Logger, CacheBytes: testCacheBytes,
		DefersCoding: true, // The tests choose the scheme and the hosts of each encoding.
	})
	t.Cleanup(func() {
		service.Close()
		require.NoError(t, store.Close())
		require.NoError(t, config.DB.Close())
	})
	return service
}

type countingHandler struct {
	rpc.Handler
	cluster   *testCluster
	sentBytes *atomic.Int64
}

func (h countingHandler) ServeStream(ctx context.Context, stream rpc.FrameStream) {
	h.cluster.streamCount.Add(1)
	h.cluster.openStreamCount.Add(1)
	defer h.cluster.openStreamCount.Add(-1)
	h.Handler.ServeStream(ctx, countingStream{stream, h.sentBytes})
}

type countingStream struct {
	rpc.FrameStream
	sentBytes *atomic.Int64
}

func (s countingStream) SendFrame(kind byte, payload []byte) error {
	s.sentBytes.Add(int64(len(payload)))
	return s.FrameStream.SendFrame(kind, payload)
}

// preferSecondNode makes nodes[1] the second host of every upload through nodes[0].
func (c *testCluster) preferSecondNode() {
	c.UpdateMembers(func(index int, member *core.Member) { member.Zone = fmt.Sprint(index == 1) })
}

func (c *testCluster) generateData(size int) []byte {
	data := make([]byte, size)
	_, _ = c.random.Read(data)
	return data
}

// stageBody stages on nodes[0].
func (c *testCluster) stageBody(body io.Reader, size int64) *upload.Upload {
	c.t.Helper()
	upload, err := c.nodes[0].Stage(c.t.Context(), body, size)
	require.NoError(c.t, err)
	return upload
}

// sealUpload requires two intact copies of data on distinct hosts. It deletes a third, on the last of their nodes.
func (c *testCluster) sealUpload(upload *upload.Upload, data []byte) core.Content {
	c.t.Helper()
	sealed := c.nodes[0].SealAll(c.t.Context(), []*Upload{upload})[0]
	require.NoError(c.t, sealed.Err)
	locations := sealed.Blobs
	if sealed.Extra != nil {
		if extra, _, isSealed := sealed.Extra.Wait(); isSealed {
			locations = append(locations, extra)
		}
	}
	if len(locations) == 3 {
		slices.SortFunc(locations, func(a, b core.Location) int { return cmp.Compare(a.Node, b.Node) })
		c.deleteContent(core.Content{Fingerprint: upload.Fingerprint(), Replicas: locations[2:]})
		c.thirdHost, locations = locations[2].Node, locations[:2]
	}
	require.Len(c.t, locations, 2)
	require.NotEqual(c.t, c.Members[locations[0].Node-1].Host, c.Members[locations[1].Node-1].Host)
	require.EqualValues(c.t, sha256.Sum256(data), upload.Fingerprint())
	for _, location := range locations {
		c.requireReplica(location, data)
	}
	return core.Content{Fingerprint: upload.Fingerprint(), Size: upload.Size(), Replicas: locations}
}

func (c *testCluster) requireReplica(location core.Location, expected []byte) {
	c.t.Helper()
	reader, err := c.nodes[location.Node-1].Store.OpenReader(blob.Key{
		Fingerprint: sha256.Sum256(expected), ID: location.Blob,
	})
	require.NoError(c.t, err)
	defer reader.Close()
	var actual []byte
	for index := range reader.Layout().CountBlocks() {
		encoded, err := reader.ReadBlock(index, buffer.New(testBlockSize).Data)
		require.NoError(c.t, err)
		data, err := reader.Layout().DecodeBlock(index, encoded, make([]byte, testBlockSize))
		require.NoError(c.t, err)
		actual = append(actual, data...)
	}
	require.True(c.t, bytes.Equal(expected, actual))
}

func (c *testCluster) saveData(data []byte) core.Content {
	c.t.Helper()
	upload := c.stageBody(bytes.NewReader(data), int64(len(data)))
	defer upload.Close()
	return c.sealUpload(upload, data)
}

func (c *testCluster) deleteContent(content core.Content) {
	for _, replica := range content.ListLocations() {
		require.NoError(c.t, c.nodes[0].Delete(c.t.Context(), replica.Node, []blob.Key{
			{Fingerprint: content.Fingerprint, ID: replica.Blob},
		}))
	}
}

// verifyRead reads all of content and compares its hash.
func (n *testNode) verifyRead(content core.Content) error {
	reader, err := n.Open(n.Group.Context(), content, 0, content.Size, nil)
	if err != nil {
		return err
	}
	defer reader.Close()
	digest := sha256.New()
	if _, err := io.Copy(digest, reader); err != nil {
		return err
	}
	if actual := core.Fingerprint(digest.Sum(nil)); actual != content.Fingerprint {
		return fmt.Errorf("read content %s, expected %s", actual, content.Fingerprint)
	}
	return nil
}

func (c *testCluster) sumUsage() (total blob.Usage) {
	synctest.Wait()
	for _, node := range c.nodes {
		usage := node.Store.GetUsage()
		total.ContentBytes += usage.ContentBytes
		total.SavedBytes += usage.SavedBytes
		total.UploadCount += usage.UploadCount
		total.CorruptCount += usage.CorruptCount
	}
	return total
}

func (n *testNode) fillDisk() { n.memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30}) }

// corruptFiles overwrites eight bytes at offset in every file of the node.
func (n *testNode) corruptFiles(t *testing.T, offset int64) {
	synctest.Wait()
	directories, err := n.memory.List("/blobs")
	require.NoError(t, err)
	for _, directory := range directories {
		names, err := n.memory.List("/blobs/" + directory)
		require.NoError(t, err)
		for _, name := range names {
			file, err := n.memory.OpenReadWrite("/blobs/"+directory+"/"+name, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte("\xffdamage\xff"), offset)
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}
	}
}

// callbackReader is an empty reader that runs a function when it is read.
type callbackReader func()

func (r callbackReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

func newInterruptedBody(data []byte, offset int, interrupt func()) io.Reader {
	return io.MultiReader(bytes.NewReader(data[:offset]), callbackReader(interrupt), bytes.NewReader(data[offset:]))
}

var hostFaults = map[string]func(*testCluster, *testNode){
	"kill":  func(c *testCluster, node *testNode) { c.network.Detach(node.address) },
	"pause": func(c *testCluster, node *testNode) { c.network.Pause(node.address) },
	"full":  func(_ *testCluster, node *testNode) { node.fillDisk() },
}
