// Package faultinject wraps a node's transport, file system and clock with faults that a test
// controls over a Unix socket. Only a binary built with the tag "faultinject" links it.
package faultinject

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/rpc"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/wutong-build/dedupvol/internal/background/balance"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
)

// EnvironmentVariable holds the JSON encoding of a Config.
const EnvironmentVariable = "DEDUPVOL_FAULTS"

// Config is read once, when the process starts.
type Config struct {
	Socket   string
	Settings Settings
	// ScrubInterval, Balance and DefersCoding override tunables that have no flag. Zero selects the default.
	ScrubInterval time.Duration
	Balance       balance.Thresholds
	DefersCoding  bool
}

// Settings selects the active faults. The zero value is a healthy node.
type Settings struct {
	// BlockedDestinations lists the peer addresses to which nothing is sent.
	BlockedDestinations []string
	// BlockedSources lists the peer addresses that receive requests, but whose responses are lost.
	BlockedSources []string
	// PeerDelay delays each message, request and response on the connections to DelayedPeers.
	DelayedPeers []string
	PeerDelay    time.Duration
	ClockOffset  time.Duration
	// DiskCapacity, if nonzero, limits the total size of the files in the data directory.
	DiskCapacity int64
	// IsCopyOnWrite makes an overwrite need space too, such as that of a recycled write-ahead log.
	IsCopyOnWrite bool
	// ReportedFreePercent, if nonzero, is the free share that each disk reports. It limits nothing.
	ReportedFreePercent uint64
	// FullDirectory, if not empty, has no space for its files, whatever the disk usage reports.
	FullDirectory string
	// Every operation under FailedDirectory returns EIO, and every one under HungDirectory blocks.
	FailedDirectory string
	HungDirectory   string
	// FailsSyncs makes every sync of a file return EIO.
	FailsSyncs bool
	// StallsSyncs blocks every sync of a file.
	StallsSyncs bool
	// SyncSlowdown, if above 1, multiplies the duration of every sync of a file.
	SyncSlowdown int
	Breakpoint   Breakpoint
}

// Counters prove that a fault took effect. They start at zero in each process.
type Counters struct {
	BlockedFrameCount     int
	RefusedWriteCount     int
	StalledSyncCount      int
	ShiftedClockReadCount int
	BreakpointHitCount    int
	// BreakpointPeer is the destination of the last call that reached the breakpoint.
	BreakpointPeer string
	// ReachedStep is that of the last breakpoint that was reached since the settings changed.
	ReachedStep Step
}

// Report is the state that a test needs to aim a fault and to confirm it.
type Report struct {
	Counters
	Node             core.NodeID
	Shards           []multiraft.Status
	Usage            blob.Usage
	Epoch            core.Epoch
	ClaimWaiterCount int64
	// PeerByteCounts has, for each peer address, the payload of this node's messages, and that of its calls and streams in
	// both directions.
	PeerByteCounts map[string]int64
}

// Injector is the net/rpc service that controls the faults of one process.
type Injector struct {
	settings      atomic.Pointer[Settings]
	node          *node.Node
	durableStates durableStates

	mu             sync.Mutex
	counters       Counters
	peerByteCounts map[string]int64
}

// OpenNode is node.Open with the faults of the Config in EnvironmentVariable.
func OpenNode(nodeConfig node.Config) (*node.Node, error) {
	var config Config
	err := json.Unmarshal([]byte(os.Getenv(EnvironmentVariable)), &config)
	if err != nil {
		return nil, fmt.Errorf("decode %s: %w", EnvironmentVariable, err)
	}
	inspectMessages(nodeConfig.Directory)
	injector, clock := &Injector{peerByteCounts: map[string]int64{}}, nodeConfig.Clock
	injector.settings.Store(&config.Settings)
	nodeConfig.Transport = &faultyTransport{
		Transport: nodeConfig.Transport, injector: injector, delayQueues: map[string]chan delayedMessage{},
	}
	nodeConfig.FS = &faultyFS{FS: nodeConfig.FS, injector: injector, directory: nodeConfig.Directory}
	if len(nodeConfig.Blob.Disks.Directories) > 0 {
		nodeConfig.FS = errorfs.Wrap(nodeConfig.FS, errorfs.InjectorFunc(injector.interceptOperation))
		nodeConfig.Blob.Disks.HangTimeout = hangTimeout
	}
	nodeConfig.Clock = func() time.Time {
		offset := injector.settings.Load().ClockOffset
		if offset != 0 {
			injector.updateCounters(func(counters *Counters) { counters.ShiftedClockReadCount++ })
		}
		return clock().Add(offset)
	}
	nodeConfig.Blob.ScrubInterval, nodeConfig.Balance = config.ScrubInterval, config.Balance
	nodeConfig.Content.DefersCoding = config.DefersCoding
	if injector.node, err = node.Open(nodeConfig); err != nil {
		return nil, err
	}
	server := rpc.NewServer()
	listener, err := net.Listen("unix", config.Socket)
	if err := errors.Join(err, server.Register(injector)); err != nil {
		return nil, errors.Join(err, injector.node.Close())
	}
	go server.Accept(listener)
	return injector.node, nil
}

// SetSettings replaces the active faults.
func (i *Injector) SetSettings(settings Settings, _ *struct{}) error {
	i.updateCounters(func(counters *Counters) { counters.ReachedStep = "" })
	i.settings.Store(&settings)
	return nil
}

// GetReport describes the node.
func (i *Injector) GetReport(_ struct{}, report *Report) error {
	*report = Report{
		Node: i.node.ID(), Shards: i.node.Shards.ListStatuses(), Usage: i.node.Blobs.GetUsage(),
		Epoch: i.node.Endpoint.Epochs().Now(), ClaimWaiterCount: i.node.Volume.CountClaimWaiters(),
	}
	i.mu.Lock()
	defer i.mu.Unlock()
	report.Counters, report.PeerByteCounts = i.counters, maps.Clone(i.peerByteCounts)
	return nil
}

func (i *Injector) countPeerBytes(address string, byteCount int) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.peerByteCounts[address] += int64(byteCount)
}

func (i *Injector) updateCounters(update func(*Counters)) {
	i.mu.Lock()
	defer i.mu.Unlock()
	update(&i.counters)
}

// waitWhile blocks while isActive holds and ctx has not ended. It calls count if it blocks at all.
func (i *Injector) waitWhile(ctx context.Context, isActive func(*Settings) bool, count func(*Counters)) error {
	if isActive(i.settings.Load()) {
		i.updateCounters(count)
	}
	for isActive(i.settings.Load()) {
		if !core.Sleep(ctx, 20*time.Millisecond) {
			return ctx.Err()
		}
	}
	return nil
}
