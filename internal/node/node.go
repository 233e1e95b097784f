// Package node assembles all layers of one node. It opens no socket and reaches the disk only
// through a vfs.FS, so the simulation runs the same assembly as the server.
package node

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/semaphore"

	"github.com/wutong-build/dedupvol/internal/background/eviction"
	"github.com/wutong-build/dedupvol/internal/background/fsck"
	"github.com/wutong-build/dedupvol/internal/background/health"
	"github.com/wutong-build/dedupvol/internal/background/maintenance"
	"github.com/wutong-build/dedupvol/internal/coordinator/repair"
	"github.com/wutong-build/dedupvol/internal/coordinator/trees"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/database"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/content"
	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/quota"
	"github.com/wutong-build/dedupvol/internal/service/watermark"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// Node is a running node. Its exported fields do not change after Open.
type Node struct {
	// Endpoint is the rpc.Handler that the owner attaches to the transport.
	Endpoint    *rpc.Endpoint
	Router      *routing.Router
	Mirror      *control.Mirror
	Control     *control.Service
	Shards      *multiraft.Store
	Blobs       *blob.Store
	Volume      *volume.Volume
	Trees       *trees.Coordinator
	Evictor     *eviction.Evictor
	Fsck        *fsck.Checker
	Maintenance *maintenance.Service
	Repairer    *repair.Repairer
	Health      *health.Monitor

	config    Config
	watermark *watermark.Tracker
	quotas    *quota.Guard
	contents  *content.Service
	db        *pebble.DB
	// startFormat is what the data directory had at the start.
	startFormat directoryFormat
	group       *core.Group
	// closers release the layers, and run in reverse order.
	closers   []func() error
	closeOnce sync.Once
	// joinLock serializes joining and creating a cluster.
	joinLock  *semaphore.Weighted
	initGuard initGuard
	// hasStarted is set once the checks that only a starting node makes have passed.
	hasStarted atomic.Bool
	// epochWriteStart is nil unless advanceEpochs waits for the disk.
	epochWriteStart atomic.Pointer[time.Time]
	isDraining      atomic.Bool
	// wasClockRead is set by readClusterTime.
	wasClockRead atomic.Bool
}

// Open starts the node in config.Directory, which it creates if necessary. An empty node then waits
// until it can join a cluster, or until Init.
func Open(config Config) (*Node, error) {
	n := &Node{config: config, group: core.NewGroup(), joinLock: semaphore.NewWeighted(1)}
	for _, open := range []func() error{n.openDatabase, n.checkNotSuperseded, n.openControl, n.openServices} {
		if err := open(); err != nil {
			return nil, errors.Join(err, n.Close())
		}
	}
	initMethod.Handle(n.Endpoint, core.GuardHandler(n.group, n.serveInit))
	createTokenMethod.Handle(n.Endpoint, core.GuardHandler(n.group, n.serveCreateToken))
	reserveInitMethod.Handle(n.Endpoint, n.serveReserveInit)
	declareLostMethod.Handle(n.Endpoint, core.GuardHandler(n.group, n.serveDeclareLost))
	inventoryMethod.Handle(n.Endpoint, core.GuardHandler(n.group, n.serveInventory))
	confirmOnlyVoterMethod.Handle(n.Endpoint, n.serveConfirmOnlyVoter)
	checkLossMethod.Handle(n.Endpoint, n.serveCheckLoss)
	clearLossMethod.Handle(n.Endpoint, core.GuardHandler(n.group, n.serveClearLoss))
	refreshMethod.Handle(n.Endpoint, core.GuardHandler(n.group, n.serveRefresh))
	checkAdoptionMethod.Handle(n.Endpoint, core.GuardHandler(n.group, n.serveCheckAdoption))
	setDiskRoleMethod.Handle(n.Endpoint, core.GuardHandler(n.group, n.serveSetDiskRole))
	locateMethod.Handle(n.Endpoint, n.locateProcess)
	n.startLoop(func(ctx context.Context) { n.Control.Run(ctx, n.Shards) })
	n.startHealthMonitor()
	n.startLoop(n.advanceEpochs)
	n.startLoop(n.trackLosses)
	n.startLoop(n.trackClusterTime)
	n.startLoop(n.quotas.Run)
	n.startLoop(n.wakeOrphanedShards)
	return n, nil
}

func (n *Node) openDatabase() (err error) {
	c := &n.config
	if n.startFormat, err = prepareDirectory(c.FS, c.Directory); err != nil {
		return err
	}
	c.Database.FS, c.Database.Directory = c.FS, c.FS.PathJoin(c.Directory, "metadata")
	c.Database.Logger, c.Database.OnFatal = c.Logger, c.OnFatal
	if n.db, err = database.Open(c.Database); err == nil {
		n.closers = append(n.closers, n.db.Close)
	}
	return err
}

func (n *Node) openControl() error {
	c, shards := &n.config, new(routing.Map)
	epochs := core.NewEpochClock(cmp.Or(c.EpochInterval, DefaultEpochInterval))
	stored, err := n.loadIdentity(epochs)
	if err != nil {
		return err
	}
	if n.Mirror, err = control.OpenMirror(n.db, shards, n.readClusterTime); err != nil {
		return err
	}
	n.Endpoint = rpc.NewEndpoint(stored.Node, c.Transport, n.Mirror, epochs)
	n.Endpoint.SetCluster(stored.Cluster)
	if err := n.openVersionGate(); err != nil {
		return err
	}
	n.Router = routing.NewRouter(n.Endpoint, shards)
	n.Control = control.NewService(control.Config{
		Mirror: n.Mirror, Router: n.Router, JoinAddresses: c.JoinAddresses,
		DeadTimeout: c.DeadTimeout, RepairDelay: c.RepairDelay, Logger: c.Logger,
		Self: core.Member{
			ID: stored.Node, Address: c.Address, Endpoint: c.Endpoint,
			Host: c.Host, Zone: c.Zone, SiteLabel: c.Site, BootID: c.BootID, DefaultHost: c.DefaultHost,
			HasDisks: len(c.Blob.Disks.Directories) > 0,
		},
		AdoptCluster: n.adoptCluster, DescribeNode: n.describeNode, HeartbeatFanout: c.HeartbeatFanout,
		CheckDisk: n.checkDataDirectory,
	})
	if err := n.loadLosses(); err != nil {
		return err
	}
	return n.Control.CheckAdmission()
}

func (n *Node) openServices() (err error) {
	c := &n.config
	c.Blob.FS, c.Blob.Directory, c.Blob.DB = c.FS, c.FS.PathJoin(c.Directory, "blobs"), n.db
	c.Blob.Epochs, c.Blob.Logger, c.Blob.OnFatal = n.Endpoint.Epochs(), c.Logger, c.OnFatal
	n.configureDisks()
	if n.Blobs, err = blob.Open(c.Blob); err != nil {
		return err
	}
	n.closers = append(n.closers, n.Blobs.Close)

	c.Content.Store, c.Content.Endpoint, c.Content.Members, c.Content.Logger = n.Blobs, n.Endpoint, n.Mirror, c.Logger
	c.Content.Host, c.Content.BootID = c.Host, c.BootID
	contents := content.New(c.Content)
	contents.GetIndexGeneration = n.getIndexGeneration
	n.contents = contents
	n.addCloser(contents.Close)

	c.Volume.Router, c.Volume.Content, c.Volume.Members, c.Volume.Clock = n.Router, contents, n.Mirror, c.Clock
	n.watermark = watermark.NewTracker(n.Router, n.computeWatermarkLag())
	c.Volume.Watermark, c.Volume.IsReclaimSuspended = n.watermark, n.Control.IsReclaimSuspended
	n.quotas = quota.NewGuard(n.Router, n.Mirror.ListPolicies)
	c.Volume.ListPolicies, c.Volume.Quotas, c.Volume.Logger = n.Mirror.ListPolicies, n.quotas, c.Logger
	c.Volume.RelinkTree = func(ctx context.Context, target *volume.Target, source *core.File) (volume.SaveResult, error) {
		return n.Trees.Relink(ctx, target, source)
	}
	n.Volume = volume.New(c.Volume)
	n.Trees = trees.New(trees.Config{
		Router: n.Router, Volume: n.Volume, GetGeneration: n.getTreeGeneration,
	})
	n.Evictor = eviction.New(n.Router, n.Mirror, n.Volume, n.quotas)
	n.Repairer = repair.New(repair.Config{
		Router: n.Router, Content: contents, Members: n.Mirror, Logger: c.Logger, BlockSize: n.Blobs.BlockSize(),
	})
	n.Fsck = fsck.New(fsck.Config{
		Fragments: contents.Fragments, Control: n.Control, Trees: n.Trees, Logger: c.Logger,
		Router: n.Router, DB: n.db, Blobs: n.Blobs, Members: n.Mirror, GetTopology: n.Repairer.GetTopology,
	})
	n.addCloser(n.Fsck.Close)

	c.Maintenance.Router, c.Maintenance.Blobs, c.Maintenance.Content = n.Router, n.Blobs, contents
	c.Maintenance.Members, c.Maintenance.Logger, c.Maintenance.IsReclaimSuspended = n.Mirror, c.Logger,
		n.Control.IsReclaimSuspended
	c.Maintenance.Repairer, c.Maintenance.Trees, c.Maintenance.Watermark = n.Repairer, n.Trees, n.watermark
	c.Maintenance.RefreshMembers, c.Maintenance.GetSuspensionVersion = n.Mirror.Refresh, n.Mirror.GetSuspensionVersion
	c.Maintenance.DB, c.Maintenance.CountDomainChanges = n.db, n.Mirror.CountDomainChanges
	n.Maintenance = maintenance.New(c.Maintenance)

	c.Shard.DB, c.Shard.FS, c.Shard.SnapshotDirectory = n.db, c.FS, c.FS.PathJoin(c.Directory, "snapshots")
	c.Shard.Router, c.Shard.Members, c.Shard.Clock, c.Shard.Logger, c.Shard.OnFatal = n.Router, n.Mirror, c.Clock,
		c.Logger, c.OnFatal
	c.Shard.HasCurrentMembers, c.Shard.IsExpirySuspended = n.Control.HasLeader, n.Control.IsReclaimSuspended
	c.Shard.BootID, c.Shard.CheckBootID = c.BootID, contents.CheckBootID
	c.Shard.Machines = n.buildMachines()
	c.Shard.Tasks = slices.Concat(c.Shard.Tasks, n.listLeaderTasks(), []multiraft.Task{startShardTime})
	if n.Shards, err = multiraft.Open(c.Shard); err != nil {
		return err
	}
	n.addCloser(n.Shards.Close)
	n.startLoop(func(ctx context.Context) {
		if n.Control.WaitForMembership(ctx) == nil {
			n.Maintenance.Run(ctx)
		}
	})
	n.startLoop(func(ctx context.Context) {
		if n.Control.WaitForMembership(ctx) == nil {
			n.Fsck.RunAudits(ctx, n.Maintenance, n.Shards)
		}
	})
	return nil
}

func (n *Node) getIndexGeneration(fingerprint core.Fingerprint) uint64 {
	descriptor, _ := n.Router.Map().Lookup(shard.Index, index.EncodeKey(fingerprint))
	return descriptor.Generation
}

func (n *Node) addCloser(closeLayer func()) {
	n.closers = append(n.closers, func() error {
		closeLayer()
		return nil
	})
}

func (n *Node) startLoop(loop func(context.Context)) { n.group.Go(func() { loop(n.group.Context()) }) }

func (n *Node) describeNode() (control.Usage, []multiraft.Status) {
	return n.measureUsage(), n.Shards.ListStatuses()
}

// ID returns the node's ID, which belongs to its data directory.
func (n *Node) ID() core.NodeID { return n.Endpoint.Self() }

// LocateContent is repair.Repairer.LocateContent.
func (n *Node) LocateContent(ctx context.Context, fingerprint core.Fingerprint) (core.Content, int64, error) {
	return n.Repairer.LocateContent(ctx, fingerprint)
}

// Drain prepares a graceful stop: it fails readiness and hands over the leadership of all shards.
// The node keeps serving until Close.
func (n *Node) Drain(ctx context.Context) {
	n.isDraining.Store(true)
	n.Control.AnnounceStop(ctx)
	n.Shards.Drain(ctx)
}

// WaitForPeerTransfers follows Drain. It is content.Service.WaitForPeerTransfers.
func (n *Node) WaitForPeerTransfers(ctx context.Context) error {
	return n.contents.WaitForPeerTransfers(ctx)
}

// Close stops the node, and fails the operations in progress.
func (n *Node) Close() (err error) {
	n.closeOnce.Do(func() {
		n.group.Close()
		for _, closeLayer := range slices.Backward(n.closers) {
			err = errors.Join(err, closeLayer())
		}
	})
	return err
}
