package mount

import (
	"context"
	"fmt"
	"io"
	"path"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/tree"
)

const reportedBlockSize = 4096

var fileTypes = map[tree.Type]uint32{
	client.TypeFile: syscall.S_IFREG, client.TypeDirectory: syscall.S_IFDIR, client.TypeSymlink: syscall.S_IFLNK,
}

// entry is a member of the mounted tree.
type entry struct {
	*client.TreeMember
	mount    *Mount
	modified time.Time
	// The parent of the mounted directory is itself.
	parent   *entry
	children []*entry
	// wasRead means that a read has needed the whole file.
	wasRead atomic.Bool
	// prefetched is nil, or is closed once the prefetch has passed the file.
	prefetched  chan struct{}
	prefetchEnd sync.Once

	mutex sync.Mutex
	// content and chunks are loaded by reads, and released by the last of openCount handles.
	content   io.ReaderAt
	chunks    []chunk
	openCount int
	// chunkCount counts all downloads of chunks.
	chunkCount int64
}

func (e *entry) finishPrefetch() { e.prefetchEnd.Do(func() { close(e.prefetched) }) }

func (e *entry) getStableAttributes() fs.StableAttr {
	return fs.StableAttr{Mode: fileTypes[e.Type], Ino: uint64(e.Index) + 1}
}

func (e *entry) newDirEntry(name string) fuse.DirEntry {
	attributes := e.getStableAttributes()
	return fuse.DirEntry{Name: name, Mode: attributes.Mode, Ino: attributes.Ino}
}

func (e *entry) describe(attributes *fuse.Attr) {
	attributes.Mode, attributes.Size = uint32(e.Mode), uint64(e.Size)
	if e.Type == client.TypeSymlink {
		attributes.Mode, attributes.Size = 0o777, uint64(len(e.Target))
	}
	attributes.Nlink = 1 // For a directory, this tells find that the number of subdirectories is unknown.
	attributes.SetTimes(&e.modified, &e.modified, &e.modified)
}

// inode serves an entry for as long as the kernel remembers it.
type inode struct {
	fs.Inode
	*entry
}

var (
	_ fs.NodeGetattrer  = (*inode)(nil)
	_ fs.NodeStatfser   = (*inode)(nil)
	_ fs.NodeLookuper   = (*inode)(nil)
	_ fs.NodeReaddirer  = (*inode)(nil)
	_ fs.NodeReadlinker = (*inode)(nil)
	_ fs.NodeOpener     = (*inode)(nil)
	_ fs.FileReader     = (*handle)(nil)
	_ fs.FileReleaser   = (*handle)(nil)
)

func (n *inode) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	n.describe(&out.Attr)
	return 0
}

// Statfs gives the limits that pathconf reports, which would otherwise be zero.
func (n *inode) Statfs(_ context.Context, out *fuse.StatfsOut) syscall.Errno {
	out.Bsize, out.Frsize, out.NameLen = reportedBlockSize, reportedBlockSize, core.MaxPathLength
	return 0
}

func (n *inode) Lookup(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	child := n.mount.entries[path.Join(n.entry.Path, name)]
	if child == nil {
		return nil, syscall.ENOENT
	}
	child.describe(&out.Attr)
	return n.NewInode(ctx, &inode{entry: child}, child.getStableAttributes()), 0
}

func (n *inode) Readdir(context.Context) (fs.DirStream, syscall.Errno) {
	listed := append(make([]fuse.DirEntry, 0, 2+len(n.children)), n.newDirEntry("."), n.parent.newDirEntry(".."))
	for _, child := range n.children {
		listed = append(listed, child.newDirEntry(path.Base(child.Path)))
	}
	return fs.NewListDirStream(listed), 0
}

func (n *inode) Readlink(context.Context) ([]byte, syscall.Errno) { return []byte(n.Target), 0 }

// Open loads nothing, because the kernel may have the pages of an earlier read.
func (n *inode) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.openCount++
	return &handle{n.entry}, fuse.FOPEN_KEEP_CACHE | fuse.FOPEN_NOFLUSH, 0
}

type handle struct{ *entry }

func (h *handle) Read(_ context.Context, buffer []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	buffer = buffer[:max(min(int64(len(buffer)), h.Size-offset), 0)]
	if err := h.readAt(buffer, offset); err != nil {
		h.mount.options.OnError(fmt.Errorf("read %q: %w", h.Path, err))
		return nil, syscall.EIO
	}
	return fuse.ReadResultData(buffer), 0
}

func (h *handle) Release(context.Context) syscall.Errno {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.openCount--; h.openCount == 0 {
		if file, isFile := h.content.(io.Closer); isFile {
			_ = file.Close()
		}
		h.content, h.chunks = nil, nil
	}
	return 0
}
