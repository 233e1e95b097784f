package treestream

import (
	"archive/tar"
	"cmp"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/wutong-build/dedupvol/internal/coordinator/trees"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/tree"
)

const (
	// MaxIndexMemory limits the entries of an uploaded tar stream, which are held until its end because they may have any
	// order. Each counts entryMemory, its path and its target.
	MaxIndexMemory = 192 << 20
	entryMemory    = 320
	// implicitDirectoryMode is that of a directory that an archive names only as a parent.
	implicitDirectoryMode = 0o755
)

// tarIndex collects the entries of a tar stream, and refuses the first that a tree cannot have.
type tarIndex struct {
	entries map[string]*indexEntry
	// byteCount is the memory of entries.
	byteCount int64
}

type indexEntry struct {
	tree.Entry
	modified time.Time
	// isImplicit marks a directory whose own header has not arrived.
	isImplicit bool
}

func newTarIndex() *tarIndex {
	root := &indexEntry{Entry: tree.Entry{Type: tree.Directory, Mode: implicitDirectoryMode}, isImplicit: true}
	return &tarIndex{entries: map[string]*indexEntry{"": root}}
}

// addHeader returns the new entry. That of a file still needs its fingerprint.
func (x *tarIndex) addHeader(header *tar.Header) (*indexEntry, error) {
	entry, err := convertHeader(header)
	if err != nil {
		return nil, err
	}
	added := &indexEntry{Entry: entry, modified: header.ModTime}
	if existing := x.entries[entry.Path]; existing != nil {
		if entry.Type != tree.Directory || !existing.isImplicit && existing.Entry != entry {
			return nil, fmt.Errorf("%w: the archive has the path %q twice", core.ErrInvalid, entry.Path)
		}
		*existing = *added
		return existing, nil
	}
	for current := added; ; {
		x.entries[current.Path] = current
		if x.byteCount += int64(entryMemory + len(current.Path) + len(current.Target)); x.byteCount > MaxIndexMemory {
			return nil, fmt.Errorf("%w: the first %d entries of the archive need over %d MiB; use dedupvol put --tree",
				core.ErrTooLarge, len(x.entries), MaxIndexMemory>>20)
		}
		parentPath := current.Path[:max(strings.LastIndexByte(current.Path, '/'), 0)]
		switch parent := x.entries[parentPath]; {
		case parent == nil:
			current = &indexEntry{
				Entry: tree.Entry{Path: parentPath, Type: tree.Directory, Mode: implicitDirectoryMode}, isImplicit: true,
			}
		case parent.Type != tree.Directory:
			return nil, fmt.Errorf("%w: %q is below %q, which is a %s", core.ErrInvalid, entry.Path, parentPath, parent.Type)
		default:
			return added, nil
		}
	}
}

// refusedTypes describes the members that a tree cannot have.
var refusedTypes = map[byte]string{
	tar.TypeLink: "a hard link; use tar --hard-dereference", tar.TypeGNUSparse: "a sparse file; omit tar --sparse",
	tar.TypeChar: "a device", tar.TypeBlock: "a device", tar.TypeFifo: "a named pipe",
}

func convertHeader(header *tar.Header) (tree.Entry, error) {
	typeFlag := header.Typeflag
	for key := range header.PAXRecords {
		if strings.HasPrefix(key, "GNU.sparse.") { // A few bytes could expand to a terabyte.
			typeFlag = tar.TypeGNUSparse
		}
	}
	// The texts are cloned, because they may be parts of a PAX header of 1 MiB.
	entry := tree.Entry{Path: strings.Clone(strings.TrimPrefix(header.Name, "./"))}
	mode := fs.FileMode(header.Mode) & fs.ModePerm
	switch typeFlag {
	case tar.TypeReg:
		entry.Type, entry.Mode, entry.Size = tree.File, mode, header.Size
		if header.Size == 0 {
			entry.Fingerprint = tree.Fingerprint(core.EmptyFingerprint)
		}
	case tar.TypeDir:
		if entry.Type, entry.Mode, entry.Path = tree.Directory, mode, strings.TrimSuffix(entry.Path, "/"); entry.Path == "." {
			entry.Path = ""
		}
	case tar.TypeSymlink:
		entry.Type, entry.Target = tree.Symlink, strings.Clone(header.Linkname)
	default:
		return entry, fmt.Errorf("%w: member %.200q of the archive is %s",
			core.ErrInvalid, header.Name, cmp.Or(refusedTypes[typeFlag], fmt.Sprintf("of the unsupported type %q", typeFlag)))
	}
	if strings.HasPrefix(header.Name, "/") {
		return entry, fmt.Errorf("%w: member %.200q of the archive has an absolute path", core.ErrInvalid, header.Name)
	}
	return entry, trees.ClassifyFormatError(entry.Validate())
}

// buildNodes returns the nodes with each after its children, and with keepsTimes the file of times.
func (x *tarIndex) buildNodes(keepsTimes bool) (nodes []*tree.Node, times []byte, _ error) {
	builder := tree.NewBuilder(func(node *tree.Node) error {
		nodes = append(nodes, node)
		return nil
	})
	for _, path := range slices.SortedFunc(maps.Keys(x.entries), tree.ComparePaths) {
		entry := x.entries[path]
		if err := builder.Add(entry.Entry); err != nil {
			return nil, nil, trees.ClassifyFormatError(err)
		}
		if keepsTimes && entry.isImplicit {
			times = tree.AppendTime(times, time.Unix(0, 0))
		} else if keepsTimes {
			times = tree.AppendTime(times, entry.modified)
		}
	}
	var timesFingerprint *tree.Fingerprint
	if keepsTimes {
		timesFingerprint = new(tree.Fingerprint(sha256.Sum256(times)))
	}
	_, err := builder.Finish(timesFingerprint)
	return nodes, times, trees.ClassifyFormatError(err)
}
