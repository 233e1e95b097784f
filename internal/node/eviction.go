package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/durable"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
)

const (
	// supersededFile keeps a data directory from starting, and describes the twin that runs instead.
	supersededFile = "SUPERSEDED"

	locateTimeout      = 2 * time.Second
	twinSearchTimeout  = 5 * time.Second
	twinSearchInterval = 250 * time.Millisecond
)

// ErrSuperseded means that a later process has started on a copy of the node's data directory.
var ErrSuperseded = errors.New("superseded")

var locateMethod = rpc.NewMethod[core.NodeID, processLocation]("node.locate")

// WaitForEviction returns the reason once the node must stop, or nil when ctx ends: the operator has
// removed it or declared it lost, or it is superseded. The owner then closes the node.
func (n *Node) WaitForEviction(ctx context.Context) error {
	for {
		_, changed := n.Mirror.ListMembers()
		lossesChanged := n.Endpoint.Losses().Changed()
		if err := n.Control.CheckAdmission(); err != nil {
			if n.group.Enter() { // The next start must be refused, even if the node closes before trackLosses runs.
				err = errors.Join(err, n.saveLosses())
				n.group.Leave()
			}
			return err
		}
		select {
		case <-lossesChanged:
		case <-changed:
		case <-n.Endpoint.Incarnations().Superseded():
			return n.recordSupersession(ctx)
		case <-ctx.Done():
			return nil
		}
	}
}

// recordSupersession disables the data directory, or a supervisor would make the twins supersede
// each other for ever. It does so only while the twin runs, so one copy always remains usable: the
// later process may be dead, and its disk replaced by this one.
func (n *Node) recordSupersession(ctx context.Context) error {
	twin := n.findTwin(ctx)
	if !n.group.Enter() {
		return ErrSuperseded
	}
	defer n.group.Leave()
	if err := n.Shards.SyncIncarnations(); err != nil {
		return errors.Join(ErrSuperseded, err)
	}
	if twin == nil {
		return fmt.Errorf("%w: a twin of node %s has started on another copy of %s, with incarnation %d; "+
			"it does not answer now, so a restart of this process takes over again",
			ErrSuperseded, n.ID(), n.config.Directory, n.Endpoint.Incarnations().GetTable().Highest[n.ID()])
	}
	description := fmt.Sprintf("node %s has a twin on host %s at %s", n.ID(), twin.Host, twin.Address)
	disk, directory := n.config.FS, n.config.Directory
	err := writeMarker(disk, disk.PathJoin(directory, supersededFile), description)
	return errors.Join(newTwinError(disk, directory, description), err, durable.SyncDirectory(disk, directory))
}

// findTwin asks peers to call the node's ID, and returns the later process that answers, or nil.
func (n *Node) findTwin(ctx context.Context) *processLocation {
	ctx, cancel := context.WithTimeout(ctx, twinSearchTimeout)
	defer cancel()
	anonymous := newOperatorEndpoint(n.config.Transport) // peers refuse the node's own endpoint
	found := make(chan *processLocation)
	askPeer := func(address string) {
		located, err := locateMethod.CallAddress(ctx, anonymous, address, new(n.ID()))
		if err == nil && located.Incarnation > n.Endpoint.Incarnations().GetOwn().Incarnation {
			select {
			case found <- located:
			case <-ctx.Done():
			}
		}
	}
	for {
		for _, address := range n.Control.SamplePeerAddresses() {
			go askPeer(address)
		}
		select {
		case twin := <-found:
			return twin
		case <-ctx.Done():
			return nil
		case <-time.After(twinSearchInterval):
		}
	}
}

// locateProcess fails unless a process of node id answers.
func (n *Node) locateProcess(ctx context.Context, id *core.NodeID) (*processLocation, error) {
	if *id != n.ID() {
		ctx, cancel := context.WithTimeout(ctx, locateTimeout)
		defer cancel()
		return locateMethod.Call(ctx, n.Endpoint, *id, id)
	}
	own := n.Endpoint.Incarnations().GetOwn()
	return &processLocation{Incarnation: own.Incarnation, Host: n.config.Host, Address: n.config.Address}, nil
}

// checkNotSuperseded refuses a data directory that recordSupersession has disabled.
func (n *Node) checkNotSuperseded() error {
	disk, directory := n.config.FS, n.config.Directory
	description, err := readMarker(disk, disk.PathJoin(directory, supersededFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(newTwinError(disk, directory, description), err)
}

func newTwinError(disk vfs.FS, directory, description string) error {
	return fmt.Errorf("%w: %s, which started later on a copy of %s; "+
		"empty that directory to add this host as a new node, "+
		"or stop the twin permanently and delete %s to use this copy instead",
		ErrSuperseded, description, directory, disk.PathJoin(directory, supersededFile))
}
