package multiraft

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/database"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

// The test machine keeps one counter for each key.
type counter = core.Epoch

const (
	counterTable     fsm.Table = 1
	partitionedTable           = 2 | fsm.Partitioned | fsm.WithID
	// The outbox rows of undeliverableKey are never done.
	undeliverableKey shard.Key = "undeliverable"
)

var (
	incrementCommand = fsm.NewCommand[codec.Empty, counter](shard.Namespace, 1)
	enqueueCommand   = fsm.NewCommand[core.RefID, codec.Empty](shard.Namespace, 2)
	counterQuery     = fsm.NewQuery[codec.Empty, counter](shard.Namespace, 3)
	deleteCommand    = fsm.NewCommand[codec.Empty, counter](shard.Namespace, 4)
	partitionCommand = fsm.NewCommand[counter, codec.Empty](shard.Namespace, 5)
	testOutbox       = fsm.NewOutbox[core.RefID](shard.Namespace, fsm.OutboxTable)
)

func newCounterMachine(deliver Delivery[core.RefID]) HostedMachine {
	machine := &fsm.Machine{
		Kind: shard.Namespace, PrimaryTable: counterTable,
		Measure: func(*fsm.Reader, shard.Key, []byte) shard.Counters { return shard.Counters{Rows: 1} },
	}
	incrementCommand.Handle(machine, func(tx *fsm.Transaction, key shard.Key, _ *codec.Empty) (value counter, _ error) {
		row := fsm.Row{Table: counterTable, Key: key}
		if !tx.Get(row, &value) {
			tx.Counters().Rows++
		}
		value++
		tx.AddToSum(tx.Epoch(), 1)
		tx.Set(row, &value)
		return value, nil
	})
	deleteCommand.Handle(machine, func(tx *fsm.Transaction, key shard.Key, _ *codec.Empty) (counter, error) {
		tx.Delete(fsm.Row{Table: counterTable, Key: key})
		tx.Counters().Rows--
		return 0, nil
	})
	partitionCommand.Handle(machine, func(tx *fsm.Transaction, key shard.Key, partition *counter) (codec.Empty, error) {
		tx.Set(fsm.Row{Table: partitionedTable, Partition: uint64(*partition), Key: key}, partition)
		return codec.Empty{}, nil
	})
	enqueueCommand.Handle(machine, func(tx *fsm.Transaction, key shard.Key, id *core.RefID) (codec.Empty, error) {
		testOutbox.Enqueue(tx, key, *id, id)
		tx.Fence(tx.Epoch())
		return codec.Empty{}, nil
	})
	enqueueCommand.WaitForOutbox(machine)
	enqueueNodeCommand.Handle(machine, applyEnqueueNode)
	versionCommand.Handle(machine, applyVersion)
	timeCommand.Handle(machine, applyTime)
	ageStartCommand.Handle(machine, applyAgeStart)
	counterQuery.Handle(machine,
		func(_ context.Context, reader *fsm.Reader, key shard.Key, _ *codec.Empty) (value counter, _ error) {
			reader.Get(fsm.Row{Table: counterTable, Key: key}, &value)
			return value, nil
		})
	return HostedMachine{Machine: machine, Tasks: []Task{NewOutboxTask(testOutbox, deliver)}}
}

// testCluster runs stores on a simulated network and clock. Node IDs count from 1.
type testCluster struct {
	*testing.T
	network *rpctest.Network
	disks   map[core.NodeID]*vfs.MemFS
	stores  map[core.NodeID]*Store
	// router belongs to a node that has no store and never fails.
	router           *routing.Router
	memTableBytes    uint64
	maxLogBytes      int
	maxBufferedBytes int64
	maxTotalLogBytes int64
	// lostNodes is what a starting node has stored of rpc.Losses.
	lostNodes []core.NodeID
	// version is that of a starting node.
	version core.ClusterVersion
	// hasScatteredKeys is HostedMachine.HasScatteredKeys of a starting node.
	hasScatteredKeys bool
	// syncBlockers maps a node to a channel whose closing its fsyncs wait for.
	syncBlockers sync.Map

	mu           sync.Mutex
	maps         []*routing.Map
	clockOffsets map[core.NodeID]time.Duration
	delivered    map[[16]byte]int
}

type staticMembers struct{}

func (staticMembers) GetMember(id core.NodeID) (core.Member, bool) {
	return core.Member{ID: id, Address: id.String()}, true
}
func (staticMembers) ListMembers() ([]core.Member, <-chan struct{}) { return nil, nil }

// runCluster starts nodeCount nodes, and one shard with voters on the first voterCount of them.
func runCluster(t *testing.T, nodeCount, voterCount core.NodeID, test func(c *testCluster)) {
	runClusterAtVersion(t, core.MaxVersion, nodeCount, voterCount, test)
}

func runClusterAtVersion(
	t *testing.T, version core.ClusterVersion, nodeCount, voterCount core.NodeID, test func(c *testCluster),
) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{
			version:      version,
			T:            t,
			network:      rpctest.NewNetwork(1),
			disks:        map[core.NodeID]*vfs.MemFS{},
			stores:       map[core.NodeID]*Store{},
			clockOffsets: map[core.NodeID]time.Duration{},
			delivered:    map[[16]byte]int{},
		}
		const clientNode core.NodeID = 100
		c.router = c.attachRouter(clientNode)
		defer func() {
			c.network.Detach(clientNode.String())
			for node := range c.stores {
				c.crashNode(node)
			}
			time.Sleep(time.Minute) // delayed messages expire
		}()
		for node := range nodeCount {
			c.disks[node+1] = vfs.NewCrashableMem()
			c.startNode(node + 1)
		}
		require.NoError(t, c.stores[1].Bootstrap(t.Context(), c.stores[1].config.DB.NewBatch(), nil))
		for node := core.NodeID(2); node <= voterCount; node++ {
			c.addVoter("", node)
		}
		test(c)
	})
}

func (c *testCluster) attachRouter(node core.NodeID) *routing.Router {
	endpoint := rpc.NewEndpoint(node, c.network.NewTransport(node.String()), staticMembers{},
		core.NewEpochClock(time.Second))
	endpoint.SetCluster(1)
	endpoint.SetVersions(core.NewVersionGate(c.version, nil))
	endpoint.Losses().AddNodes(c.lostNodes)
	c.network.Attach(node.String(), endpoint)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.maps = append(c.maps, &routing.Map{})
	return routing.NewRouter(endpoint, c.maps[len(c.maps)-1])
}

func (c *testCluster) startNode(node core.NodeID) {
	logger := slog.New(slog.NewTextHandler(c.Output(), nil)).With("node", uint64(node))
	onFatal := func(err error) { panic(err) }
	files := errorfs.Wrap(c.disks[node], errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if blocker, isBlocked := c.syncBlockers.Load(node); isBlocked && operation.Kind == errorfs.OpFileSyncData {
			<-blocker.(chan struct{})
		}
		return nil
	}))
	db, err := database.Open(database.Config{
		FS: files, Directory: "db", CacheBytes: 1 << 20, MemTableBytes: max(c.memTableBytes, 256<<10),
		Logger: logger, OnFatal: onFatal,
	})
	require.NoError(c, err)
	machine := newCounterMachine(c.deliverSecondAttempts)
	machine.HasScatteredKeys = c.hasScatteredKeys
	c.stores[node], err = Open(Config{
		HasCurrentMembers: func() bool { return true },
		DB:                db, FS: c.disks[node], SnapshotDirectory: "snapshots", Router: c.attachRouter(node),
		Members:  staticMembers{},
		Machines: []HostedMachine{machine}, Tasks: []Task{c.publishDescriptor},
		Logger: logger, OnFatal: onFatal, MaxLogBytes: max(c.maxLogBytes, 8<<10), ResultRetention: 4 * time.Second,
		MaxBufferedBytes: c.maxBufferedBytes, MaxTotalLogBytes: c.maxTotalLogBytes,
		Clock: func() time.Time {
			c.mu.Lock()
			defer c.mu.Unlock()
			return time.Now().Add(c.clockOffsets[node])
		},
	})
	require.NoError(c, err)
}

// publishDescriptor stands in for the control shard's directory.
func (c *testCluster) publishDescriptor(ctx context.Context, leader *Leader) {
	for isRunning := true; isRunning; isRunning = core.Sleep(ctx, 2*time.Second) {
		c.mu.Lock()
		for _, shards := range c.maps {
			shards.Update(leader.GetStatus().Descriptor)
		}
		c.mu.Unlock()
	}
}

func (c *testCluster) deliverSecondAttempts(_ context.Context, rows []fsm.Record[core.RefID]) (isDone []bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, row := range rows {
		c.delivered[row.ID]++
		isDone = append(isDone, c.delivered[row.ID] > 1 && row.Key != undeliverableKey)
	}
	return isDone
}

// copyDisk returns what the disk of node would hold after a power loss.
func (c *testCluster) copyDisk(node core.NodeID) *vfs.MemFS {
	return c.disks[node].CrashClone(vfs.CrashCloneCfg{})
}

func (c *testCluster) crashNode(node core.NodeID) {
	c.network.Detach(node.String())
	c.disks[node] = c.copyDisk(node)
	c.stores[node].Close()
	require.NoError(c, c.stores[node].config.DB.Close())
	delete(c.stores, node)
}

func (c *testCluster) restartNodes() {
	for node := range c.disks {
		c.crashNode(node)
		c.startNode(node)
	}
}

func (c *testCluster) setLinkBlocked(a, b core.NodeID, isBlocked bool) {
	c.network.SetBlocked(a.String(), b.String(), isBlocked)
	c.network.SetBlocked(b.String(), a.String(), isBlocked)
}

func (c *testCluster) isolateNode(node core.NodeID) {
	for other := range c.disks {
		c.setLinkBlocked(node, other, true)
	}
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !condition(); time.Sleep(20 * time.Millisecond) {
		require.True(c, time.Now().Before(deadline), "timeout waiting until %s", description)
	}
}

// findLeader waits for a confirmed leader of the shard that covers key.
func (c *testCluster) findLeader(key shard.Key) (leader *Leader) {
	c.Helper()
	c.waitUntil("the shard has a leader", func() bool {
		for _, store := range c.stores {
			for _, r := range store.listReplicas() {
				if r.view.Load().isLeader && r.runSubmission(c.Context(), &submission{}) &&
					r.view.Load().state.ServesKey(key) {
					leader = &Leader{r}
				}
			}
		}
		return leader != nil
	})
	return leader
}

func (c *testCluster) moveLeader(key shard.Key, node core.NodeID) {
	c.waitUntil("the leadership moves", func() bool {
		c.findLeader(key).TransferLeadership(node)
		return c.findLeader(key).GetStatus().Leader == node
	})
}

func (c *testCluster) addVoter(key shard.Key, node core.NodeID) {
	c.Helper()
	leader := c.findLeader(key)
	require.NoError(c, leader.AddLearner(c.Context(), leader.GetStatus().Descriptor.Generation, node))
	descriptor := leader.GetStatus().Descriptor
	learner, _ := descriptor.FindReplica(node)
	c.waitUntil("the learner is current", func() bool {
		current, _ := leader.ListCurrentReplicas(c.Context())
		return slices.Contains(current, learner)
	})
	require.NoError(c, leader.PromoteLearner(c.Context(), descriptor.Generation, learner))
}

func (c *testCluster) removeVoter(key shard.Key, node core.NodeID) {
	c.Helper()
	leader := c.findLeader(key)
	descriptor := leader.GetStatus().Descriptor
	removed, _ := descriptor.FindReplica(node)
	require.NoError(c, leader.RemoveReplica(c.Context(), descriptor.Generation, removed))
}

func (c *testCluster) newHeader(key shard.Key) fsm.Header {
	return fsm.Header{Key: key, ID: core.NewID[core.CommandID](), Epoch: c.router.Endpoint().Epochs().Now()}
}

func (c *testCluster) sendIncrement(header fsm.Header) (counter, error) {
	return incrementCommand.Call(c.Context(), c.router, header, &codec.Empty{})
}

func (c *testCluster) incrementCounter(key shard.Key, count int) {
	c.Helper()
	for range count {
		_, err := c.sendIncrement(c.newHeader(key))
		require.NoError(c, err)
	}
}

func (c *testCluster) readCounter(key shard.Key) (counter, error) {
	return counterQuery.Call(c.Context(), c.router, fsm.Header{Key: key}, &codec.Empty{})
}

func (c *testCluster) requireCounter(key shard.Key, expected counter) {
	c.Helper()
	actual, err := c.readCounter(key)
	require.NoError(c, err)
	require.Equal(c, expected, actual, "counter %q", key)
}

func formatKey(index int) shard.Key { return shard.Key(fmt.Sprintf("key%02d", index)) }
