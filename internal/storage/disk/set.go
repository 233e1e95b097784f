package disk

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/database"
)

// startTimeout bounds the delay that a hung disk adds to the start of a node.
const startTimeout = 10 * time.Second

// Config configures a Set.
type Config struct {
	// Directories are absolute and distinct.
	Directories []string
	// SharedDirectories are those of Directories that may become new disks although they are on the file system
	// of / or of DataDirectory. Any other such directory is taken for a mount point whose disk is not mounted.
	SharedDirectories []string
	// HangTimeout is the time after which a request counts as hung. The default is that of SCSI, 30 s.
	HangTimeout time.Duration

	Node core.NodeID
	// GetCluster returns zero until the node has joined a cluster. No disk is used before that.
	GetCluster func() core.ClusterID
	// IsNodeGone reports whether the disks of another node may be taken over.
	IsNodeGone func(core.NodeID) bool

	FS            vfs.FS
	DataDirectory string
	// DB holds the registry, under the key "d".
	DB     *pebble.DB
	Logger *slog.Logger
	// WindowSize is the size of a sequential read.
	WindowSize int64
	// OnAttach is called for each disk that comes online. isNew means that it was empty. An error takes
	// the disk offline.
	OnAttach func(attached *Disk, isNew bool) error
}

// Set watches the directories of one node, and attaches the disks in them. It is safe for concurrent use.
type Set struct {
	config Config
	group  *core.Group
	slots  []*slot
	// updateLock is held across the write of the registry.
	updateLock chan struct{}

	mu       sync.Mutex
	registry *registry // immutable; replaced under updateLock and mu
}

// LoadSet returns a Set in which all disks are missing until Start.
func LoadSet(config Config) (*Set, error) {
	config.HangTimeout = cmp.Or(config.HangTimeout, 30*time.Second)
	s := &Set{config: config, group: core.NewGroup(), updateLock: make(chan struct{}, 1), registry: &registry{}}
	for _, directory := range config.Directories {
		s.slots = append(s.slots, newSlot(s, directory))
	}
	_, err := database.Get(config.DB, []byte(registryKey), s.registry)
	return s, err
}

// Start returns once the disks that work are attached, or at once if the node has no cluster yet.
func (s *Set) Start() {
	for _, watched := range s.slots {
		s.group.Go(func() { watched.watchDirectory(s.group.Context()) })
	}
	ctx, cancel := context.WithTimeout(context.Background(), startTimeout)
	defer cancel()
	for _, watched := range s.slots {
		if s.config.GetCluster() == 0 {
			return
		}
		select {
		case <-watched.attempted.Done():
		case <-ctx.Done():
		}
	}
}

// Close takes all disks offline. It does not wait for hung requests.
func (s *Set) Close() { s.group.Close() }

// updateRegistry durably applies update to a copy of the registry. Both update and the function that it
// returns run under mu, the latter once the copy has become current.
func (s *Set) updateRegistry(update func(*registry) (onCommit func(), _ error)) error {
	s.updateLock <- struct{}{}
	defer func() { <-s.updateLock }()
	s.mu.Lock()
	next := &registry{
		Records: slices.Clone(s.registry.Records), MountDirectories: slices.Clip(s.registry.MountDirectories),
	}
	onCommit, err := update(next)
	s.mu.Unlock()
	if err != nil {
		return err
	}
	if err := s.config.DB.Set([]byte(registryKey), codec.Encode(next), pebble.Sync); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.registry = next
	onCommit()
	return nil
}

// updateRecord is updateRegistry for a disk that is not removed. attached is nil unless it is online.
func (s *Set) updateRecord(id ID, update func(known *record, attached *Disk) (onCommit func(), _ error)) error {
	return s.updateRegistry(func(next *registry) (func(), error) {
		known := next.findRecord(id)
		if known == nil || known.Role == core.Removed {
			return nil, fmt.Errorf("%w: node %s has no disk %s", core.ErrNotFound, s.config.Node, id)
		}
		return update(known, s.findAttachedDisk(id))
	})
}

// findAttachedDisk requires mu.
func (s *Set) findAttachedDisk(id ID) *Disk {
	for _, watched := range s.slots {
		if watched.isOnline() && watched.disk.ID() == id {
			return watched.disk
		}
	}
	return nil
}

// SetDraining durably sets whether disk id is draining.
func (s *Set) SetDraining(id ID, isDraining bool) error {
	return s.updateRecord(id, func(known *record, attached *Disk) (func(), error) {
		known.Role = core.Active
		if isDraining {
			known.Role = core.Draining
		}
		return func() {
			if attached != nil {
				attached.isDraining.Store(isDraining)
			}
		}, nil
	})
}

// Remove durably removes disk id, which must be draining or offline. checkEmpty may refuse that.
func (s *Set) Remove(id ID, checkEmpty func(isOnline bool) error) error {
	return s.updateRecord(id, func(known *record, attached *Disk) (func(), error) {
		if attached != nil && known.Role == core.Active {
			return nil, fmt.Errorf("%w: disk %s is active; run `dedupvol disk drain %[2]s` first",
				core.ErrPrecondition, id)
		}
		known.Role, known.MayHoldFiles = core.Removed, attached == nil
		return func() {
			if attached != nil {
				attached.cancel(errRemoved)
			}
			if vacated := s.findSlot(known.Directory); vacated != nil {
				vacated.isVacated = true
			}
		}, checkEmpty(attached != nil)
	})
}

func (s *Set) findSlot(directory string) *slot {
	if index := slices.Index(s.config.Directories, directory); index >= 0 {
		return s.slots[index]
	}
	return nil
}
