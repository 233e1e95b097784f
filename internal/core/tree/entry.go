// Package tree is the format of directory trees. It performs no I/O, and imports only the standard library, so that
// clients can use it. See journal/tree-format.md.
//
// A tree is the list of its entries in depth-first order, each with its full path. That list is divided into leaves,
// and the summaries of the nodes of one level are divided into the nodes of the next, until one root remains.
//
// Invariants:
//   - A Node is valid by itself, and has only one encoding.
//   - If a root passes CheckRoot, and each node below it has the Summary that its parent states, then the paths are
//     distinct, and the parent of each is a directory of the tree.
//   - No node occurs twice in a tree, so a walk reads no more than was stored.
package tree

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"unicode/utf8"
)

// The limits of a tree. Lengths and sizes are in bytes.
const (
	MaxNameLength   = 255
	MaxPathLength   = 1024
	MaxTargetLength = 4095
	MaxFileSize     = 1 << 40
	// MaxTotalSize limits Summary.TotalSize.
	MaxTotalSize  = 1 << 50
	MaxEntryCount = 1 << 24
	// MaxDepth limits the levels of nodes. Only MaxPathLength limits the nesting of directories.
	MaxDepth = 8
	// MaxFanout limits the entries or children of a node.
	MaxFanout = 128
	// MaxNodeSize exceeds the encoding of every valid node.
	MaxNodeSize = 1 << 20
)

var (
	// ErrInvalid means that a node or an entry breaks a rule of the format.
	ErrInvalid = errors.New("invalid tree")
	// ErrTooLarge means that a node or an entry exceeds a limit.
	ErrTooLarge = errors.New("tree exceeds a limit")
)

// Fingerprint is the SHA-256 of a file or of a node's encoding.
type Fingerprint [sha256.Size]byte

func (f Fingerprint) String() string { return fmt.Sprintf("%x", f[:]) }

var emptyFingerprint = Fingerprint(sha256.Sum256(nil))

// Type is the kind of an Entry.
type Type uint8

// The values of Type, as they are encoded.
const (
	File Type = iota + 1
	Directory
	Symlink
)

// Entry is a member of a tree. The fields that its Type lacks are zero.
type Entry struct {
	// Path is relative to the root directory, whose own is empty. Its names are separated by single slashes.
	Path string
	Type Type
	// Mode has the permission bits of a File or a Directory.
	Mode fs.FileMode
	// Size and Fingerprint are those of a File, also of an empty one.
	Size        int64
	Fingerprint Fingerprint
	// Target is that of a Symlink. It may lead outside the tree, so an extraction must not follow it.
	Target string
}

// Validate returns ErrInvalid or ErrTooLarge unless a tree can have e.
func (e *Entry) Validate() error {
	if err := validatePath(e.Path); err != nil {
		return err
	}
	canonical := Entry{Path: e.Path, Type: e.Type}
	switch e.Type {
	case File:
		canonical.Mode, canonical.Size, canonical.Fingerprint = e.Mode, e.Size, e.Fingerprint
	case Directory:
		canonical.Mode = e.Mode
	case Symlink:
		canonical.Target = e.Target
	default:
		return fmt.Errorf("%w: %q has the unknown type %d", ErrInvalid, e.Path, e.Type)
	}
	switch {
	case *e != canonical:
		return fmt.Errorf("%w: %q has a field that its type %d lacks", ErrInvalid, e.Path, e.Type)
	case e.Path == "" && e.Type != Directory:
		return fmt.Errorf("%w: the entry with the empty path is not a directory", ErrInvalid)
	case e.Mode&^fs.ModePerm != 0:
		return fmt.Errorf("%w: mode %#o of %q has bits other than %#o", ErrInvalid, e.Mode, e.Path, fs.ModePerm)
	case e.Size > MaxFileSize:
		return fmt.Errorf("%w: size %d of %q is over %d bytes", ErrTooLarge, e.Size, e.Path, int64(MaxFileSize))
	case e.Size < 0 || e.Type == File && (e.Size == 0) != (e.Fingerprint == emptyFingerprint):
		return fmt.Errorf("%w: %q cannot have size %d and SHA-256 %s", ErrInvalid, e.Path, e.Size, e.Fingerprint)
	case len(e.Target) > MaxTargetLength:
		return fmt.Errorf("%w: the target of %q is over %d bytes", ErrTooLarge, e.Path, MaxTargetLength)
	case e.Type == Symlink && (e.Target == "" || !isText(e.Target)):
		return fmt.Errorf("%w: target %q of %q is empty, has a NUL byte or is not UTF-8", ErrInvalid, e.Target, e.Path)
	}
	return nil
}

func isText(text string) bool { return utf8.ValidString(text) && !strings.Contains(text, "\x00") }

func validatePath(path string) error {
	switch {
	case path == "":
		return nil
	case len(path) > MaxPathLength:
		return fmt.Errorf("%w: path %.80q has %d bytes, over %d", ErrTooLarge, path, len(path), MaxPathLength)
	case !isText(path):
		return fmt.Errorf("%w: path %q has a NUL byte or is not UTF-8", ErrInvalid, path)
	}
	for name := range strings.SplitSeq(path, "/") {
		if name == "" || name == "." || name == ".." {
			return fmt.Errorf("%w: path %q has the name %q", ErrInvalid, path, name)
		}
		if len(name) > MaxNameLength {
			return fmt.Errorf("%w: path %q has a name of over %d bytes", ErrTooLarge, path, MaxNameLength)
		}
	}
	return nil
}

// ComparePaths is the order of a tree's entries, and that of fs.WalkDir: it compares the names in turn, by their bytes.
func ComparePaths(a, b string) int {
	switch index := measureCommonPrefix(a, b); {
	case index == len(a) || index == len(b):
		return cmp.Compare(len(a), len(b))
	case a[index] == '/':
		return -1
	case b[index] == '/':
		return 1
	default:
		return cmp.Compare(a[index], b[index])
	}
}

func measureCommonPrefix(a, b string) (length int) {
	for length < min(len(a), len(b)) && a[length] == b[length] {
		length++
	}
	return length
}

// isBelow reports whether directory is a proper ancestor of path.
func isBelow(path, directory string) bool {
	return len(path) > len(directory) && strings.HasPrefix(path, directory) &&
		(directory == "" || path[len(directory)] == '/')
}

func getParent(path string) string { return path[:max(strings.LastIndexByte(path, '/'), 0)] }

// checkSuccessor requires that path can directly follow the entry at previous. The ancestors of previous are
// directories of the tree by induction, so no other entry has to be known.
func checkSuccessor(previous string, isDirectory bool, path string) error {
	switch order, parent := ComparePaths(previous, path), getParent(path); {
	case order == 0:
		return fmt.Errorf("%w: path %q occurs twice", ErrInvalid, path)
	case order > 0:
		return fmt.Errorf("%w: path %q follows %q, but sorts before it", ErrInvalid, path, previous)
	case (parent != previous || !isDirectory) && !isBelow(previous, parent):
		return fmt.Errorf("%w: the parent of %q is not a directory of the tree", ErrInvalid, path)
	}
	return nil
}
