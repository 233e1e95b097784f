// Package mount serves a tree as a read-only FUSE file system. It loads all names at once, and each file or chunk at its
// first read. A read returns verified bytes, or EIO.
package mount

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path"
	"strings"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/core/tree"
)

const (
	// attributeLifetime is long because nothing in a mount changes.
	attributeLifetime = 365 * 24 * time.Hour
	// unmountTimeout bounds the time from an unmount to the end of the server.
	unmountTimeout = 5 * time.Second
)

// Options holds the parameters of Start.
type Options struct {
	// Part is the directory of the tree to mount, or empty for its root.
	Part string
	// Prefetch has paths within Part that are downloaded at once, in bulk, into the cache of the tree. Absent ones are ignored.
	Prefetch []string
	// AllowsOtherUsers lets the modes decide their access.
	AllowsOtherUsers bool
	// OnError receives the cause of each EIO, and of a failed prefetch. Calls are concurrent.
	OnError func(error)
}

// Mount is a mounted tree.
type Mount struct {
	options   Options
	source    *client.Tree
	directory string
	done      chan struct{}
	// ctx is that of all downloads. The kernel interrupts a read for any signal, which must not abandon its download.
	ctx    context.Context
	cancel context.CancelFunc
	// entries is keyed by the path in the tree, and ordered is in the tree's order.
	entries    map[string]*entry
	ordered    []*entry
	prefetcher sync.WaitGroup
}

// Start returns once directory has the tree. source must stay open until the mount has ended.
func Start(ctx context.Context, source *client.Tree, directory string, options Options) (*Mount, error) {
	m := &Mount{options: options, source: source, directory: directory, done: make(chan struct{})}
	if err := m.loadEntries(ctx); err != nil {
		return nil, err
	}
	m.ctx, m.cancel = context.WithCancel(context.WithoutCancel(ctx))
	m.startPrefetch()
	lifetime := attributeLifetime
	server, err := fs.Mount(directory, &inode{entry: m.ordered[0]}, &fs.Options{
		EntryTimeout: &lifetime, AttrTimeout: &lifetime, NegativeTimeout: &lifetime, NullPermissions: true,
		UID: uint32(os.Getuid()), GID: uint32(os.Getgid()), RootStableAttr: new(m.ordered[0].getStableAttributes()),
		MountOptions: fuse.MountOptions{
			Name: "dedupvol", FsName: "dedupvol", Options: []string{"ro", "default_permissions"}, AllowOther: options.AllowsOtherUsers,
			DirectMount: true, DirectMountFlags: unix.MS_RDONLY | unix.MS_NOSUID | unix.MS_NODEV,
			DisableXAttrs: true, DisableSplice: true, EnableSymlinkCaching: true, MaxWrite: 1 << 20,
		},
	})
	if err != nil {
		m.cancel()
		return nil, fmt.Errorf("mount on %q: %w", directory, err)
	}
	go func() {
		server.Wait()
		close(m.done)
	}()
	return m, nil
}

func (m *Mount) loadEntries(ctx context.Context) error {
	members, err := m.source.ListPart(ctx, m.options.Part)
	if err != nil {
		return err
	}
	if members[0].Type != client.TypeDirectory {
		return fmt.Errorf("member %q is not a directory", m.options.Part)
	}
	times, err := m.source.ReadTimes(ctx)
	m.entries = make(map[string]*entry, len(members))
	for index := range members {
		added := &entry{TreeMember: &members[index], mount: m, modified: m.source.Modified}
		if times != nil {
			added.modified = times[added.Index]
		}
		if added.parent = added; index > 0 {
			parentPath, _ := path.Split(added.Path)
			added.parent = m.entries[strings.TrimSuffix(parentPath, "/")]
			added.parent.children = append(added.parent.children, added)
		}
		m.entries[added.Path], m.ordered = added, append(m.ordered, added)
	}
	return err
}

// startPrefetch makes the reads of the prefetched files wait for their block, instead of sending a request each.
func (m *Mount) startPrefetch() {
	for _, name := range m.options.Prefetch {
		if found := m.entries[path.Join(m.options.Part, name)]; found != nil && found.Size > 0 {
			found.prefetched = make(chan struct{})
		}
	}
	var members []client.TreeMember
	for _, candidate := range m.ordered {
		if candidate.prefetched != nil {
			members = append(members, *candidate.TreeMember)
		}
	}
	m.prefetcher.Go(func() {
		err := m.source.ReadMembers(m.ctx, members, func(visitAll func(client.TreeVisitor) error) error {
			return visitAll(func(member *client.TreeMember, content io.Reader) error {
				defer m.entries[member.Path].finishPrefetch()
				_, err := io.Copy(io.Discard, content)
				return err
			})
		})
		if err != nil && m.ctx.Err() == nil {
			m.options.OnError(fmt.Errorf("prefetch: %w", err))
		}
		for _, member := range members {
			m.entries[member.Path].finishPrefetch()
		}
	})
}

// Done returns a channel that is closed once the directory is unmounted.
func (m *Mount) Done() <-chan struct{} { return m.done }

// Stop unmounts the directory if it is still mounted. A program that still uses it gets errors.
func (m *Mount) Stop() error {
	m.cancel()
	m.prefetcher.Wait()
	select {
	case <-m.done:
		return nil
	default:
	}
	// fuse.Server.Unmount would wait for the copies of the mount in other mount namespaces.
	err := unix.Unmount(m.directory, unix.MNT_DETACH)
	if errors.Is(err, unix.EPERM) {
		var output []byte
		if output, err = exec.CommandContext(context.WithoutCancel(m.ctx), "fusermount3", "-uz", "--", m.directory).CombinedOutput(); err != nil {
			err = fmt.Errorf("%w: %s", err, bytes.TrimSpace(output))
		}
	}
	if err == nil {
		return nil
	}
	select {
	case <-m.done: // Another program has just unmounted it.
		return nil
	case <-time.After(unmountTimeout):
		return fmt.Errorf("unmount %q: %w", m.directory, err)
	}
}

// ListRead returns the paths within Part of the files that were read whole, for the Prefetch of a later mount.
func (m *Mount) ListRead() (names []string) {
	for _, candidate := range m.ordered {
		if candidate.wasRead.Load() {
			names = append(names, tree.GetRelativePath(candidate.Path, m.options.Part))
		}
	}
	return names
}
