// Package localtree converts between local directories and the trees of package client, and caches their files.
package localtree

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/api/wire"
)

const (
	// maxScannedNameCount divides a large directory among the workers.
	maxScannedNameCount = 256
	// maxHashAttempts bounds the reads of a file that changes during each.
	maxHashAttempts = 3
	// readFlags keeps a file that was just replaced by a pipe from blocking. It also spares package os four fcntl calls.
	readFlags = os.O_RDONLY | syscall.O_NONBLOCK
)

// ErrChanged means that a file changed while it was read.
var ErrChanged = errors.New("it changed while it was read")

type copyBuffer [256 << 10]byte

var copyBuffers = sync.Pool{New: func() any { return new(copyBuffer) }}

// ScanOptions holds the optional parameters of Scan. A nil pointer means the zero value.
type ScanOptions struct {
	// KeepsTimes adds the modification times to the tree.
	KeepsTimes bool
	// Cache, if not nil, spares the hashing of the files that are unchanged since an earlier Scan or Extract.
	Cache *Cache
	// IsExcluded, if not nil, omits an entry and all below it. path is as in a client.TreeEntry. Calls are concurrent.
	IsExcluded func(path string, isDirectory bool) bool
	// OnSkip, if not nil, receives the path of each socket, pipe and device, which a tree cannot have.
	OnSkip func(path string)
	// OnFile, if not nil, receives the size of each file, and whether it was read. Calls are concurrent.
	OnFile func(size int64, isHashed bool)
}

// Source is a scanned directory, for client.SaveTree. It reads the files again that the cluster needs.
type Source struct {
	client.TreeSource
	root   *os.Root
	hashed []hashRecord
}

// Close releases the directory.
func (s *Source) Close() error { return s.root.Close() }

type scanner struct {
	ScanOptions
	root    *os.Root
	workers *errgroup.Group
	// slots bounds the goroutines that have a directory open.
	slots chan struct{}
	// known is nil without a cache.
	known  hashIndex
	clock  changeClock
	proofs sync.Map
}

type scannedEntry struct {
	client.TreeEntry
	modified time.Time
	// version is zero unless a later change of the file must alter it.
	version  fileVersion
	children []scannedEntry
	// A skipped or excluded entry has no Type.
	isSkipped bool
}

// Scan lists and hashes directory in parallel, and follows no symbolic link below it. The hash of each file is that of
// bytes which it had while its size and times stayed the same. The caller must close the result.
func Scan(ctx context.Context, directory string, options *ScanOptions) (_ *Source, err error) {
	s := &scanner{ScanOptions: *cmp.Or(options, &ScanOptions{}), slots: make(chan struct{}, 2*runtime.GOMAXPROCS(0))}
	if s.root, err = os.OpenRoot(directory); err != nil {
		return nil, err
	}
	source := &Source{root: s.root}
	if err := s.scanRoot(ctx, source); err != nil {
		_ = source.Close()
		return nil, fmt.Errorf("scan %q: %w", directory, err)
	}
	return source, nil
}

func (s *scanner) scanRoot(ctx context.Context, source *Source) error {
	info, err := s.root.Stat(".")
	if err != nil {
		return err
	}
	if s.Cache != nil {
		s.clock, s.known = readChangeClock(), s.Cache.readIndex(s.root.Name())
	}
	top := scannedEntry{TreeEntry: client.TreeEntry{Type: client.TypeDirectory, Mode: getMode(info)}, modified: info.ModTime()}
	s.workers, ctx = errgroup.WithContext(ctx)
	s.startDirectory(ctx, &top)
	if err := s.workers.Wait(); err != nil {
		return err
	}
	s.appendEntries(source, &top)
	if s.Cache != nil && !s.known.isEqual(source.hashed) {
		s.Cache.writeIndex(s.root.Name(), source.hashed)
	}
	source.Proofs = map[client.Fingerprint][]byte{}
	for fingerprint, proof := range s.proofs.Range {
		source.Proofs[fingerprint.(client.Fingerprint)] = proof.([]byte)
	}
	source.Open = func(_ context.Context, entry *client.TreeEntry) (io.ReadCloser, error) {
		return source.root.OpenFile(filepath.FromSlash(entry.Path), readFlags, 0)
	}
	return nil
}

func (s *scanner) appendEntries(source *Source, entry *scannedEntry) {
	if entry.isSkipped && s.OnSkip != nil {
		s.OnSkip(entry.Path)
	}
	if entry.Type == 0 {
		return
	}
	if source.Entries = append(source.Entries, entry.TreeEntry); s.KeepsTimes {
		source.Times = append(source.Times, entry.modified)
	}
	if entry.version != (fileVersion{}) {
		source.hashed = append(source.hashed, hashRecord{entry.version, entry.Fingerprint})
	}
	for index := range entry.children {
		s.appendEntries(source, &entry.children[index])
	}
}

// startTask runs task with a handle of the directory at directoryPath.
func (s *scanner) startTask(ctx context.Context, directoryPath string, task func(handle *os.Root) error) {
	s.workers.Go(func() error {
		s.slots <- struct{}{}
		defer func() { <-s.slots }()
		if err := context.Cause(ctx); err != nil {
			return err
		}
		handle, err := s.root.OpenRoot(getLocalName(directoryPath))
		if err != nil {
			return err
		}
		defer handle.Close()
		return task(handle)
	})
}

func (s *scanner) startDirectory(ctx context.Context, directory *scannedEntry) {
	s.startTask(ctx, directory.Path, func(handle *os.Root) error {
		names, err := listNames(handle)
		if err != nil {
			return fmt.Errorf("list %q: %w", directory.Path, err)
		}
		directory.children = make([]scannedEntry, len(names))
		for index, name := range names {
			directory.children[index].Path = path.Join(directory.Path, name)
		}
		ownCount := min(len(names), maxScannedNameCount)
		for entries := range slices.Chunk(directory.children[ownCount:], maxScannedNameCount) {
			s.startTask(ctx, directory.Path, func(handle *os.Root) error { return s.scanEntries(ctx, handle, entries) })
		}
		return s.scanEntries(ctx, handle, directory.children[:ownCount])
	})
}

// listNames returns the names in directory, sorted.
func listNames(directory *os.Root) ([]string, error) {
	opened, err := directory.OpenFile(".", readFlags, 0)
	if err != nil {
		return nil, err
	}
	defer opened.Close()
	names, err := opened.Readdirnames(0)
	slices.Sort(names)
	return names, err
}

func (s *scanner) scanEntries(ctx context.Context, directory *os.Root, entries []scannedEntry) error {
	for index := range entries {
		err := ErrChanged
		for attemptCount := 0; errors.Is(err, ErrChanged) && attemptCount < maxHashAttempts; attemptCount++ {
			err = s.scanEntry(ctx, directory, &entries[index])
		}
		if err != nil {
			return fmt.Errorf("%q: %w", entries[index].Path, err)
		}
	}
	return nil
}

func (s *scanner) scanEntry(ctx context.Context, directory *os.Root, entry *scannedEntry) error {
	name := path.Base(entry.Path)
	info, err := directory.Lstat(name)
	if s.IsExcluded != nil && s.IsExcluded(entry.Path, err == nil && info.IsDir()) {
		return nil
	}
	if err != nil {
		return err
	}
	if strings.HasPrefix(name, stagingPrefix) {
		return errors.New("an extraction is in progress or was interrupted; repeat it, or remove this entry")
	}
	*entry = scannedEntry{TreeEntry: client.TreeEntry{Path: entry.Path}, modified: info.ModTime()}
	switch info.Mode().Type() {
	case fs.ModeDir:
		entry.Type, entry.Mode = client.TypeDirectory, getMode(info)
	case fs.ModeSymlink:
		entry.Type = client.TypeSymlink
		entry.Target, err = directory.Readlink(name)
		entry.Target = filepath.ToSlash(entry.Target)
	case 0:
		entry.Type, entry.Mode, entry.Size = client.TypeFile, getMode(info), info.Size()
		err = s.scanFile(ctx, directory, info, entry)
	default:
		entry.isSkipped = true
		return nil
	}
	if err = cmp.Or(err, entry.Validate()); err == nil && info.IsDir() {
		s.startDirectory(ctx, entry)
	}
	return err
}

func (s *scanner) scanFile(ctx context.Context, directory *os.Root, info fs.FileInfo, entry *scannedEntry) (err error) {
	fingerprint, isKnown := s.known[getVersion(info)]
	if isKnown {
		entry.Fingerprint, entry.version = fingerprint, getVersion(info)
	} else if err = s.hashFile(ctx, directory, info, entry); err != nil {
		return err
	}
	if s.OnFile != nil {
		s.OnFile(entry.Size, !isKnown)
	}
	return nil
}

// hashFile returns ErrChanged unless the file is as info describes it after it was read.
func (s *scanner) hashFile(ctx context.Context, directory *os.Root, info fs.FileInfo, entry *scannedEntry) error {
	file, err := directory.OpenFile(info.Name(), readFlags, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	isTracked := s.Cache != nil && s.clock.isAfter(getVersion(info)) && recordsChanges(file) && hasNoWriter(file)
	buffer, digest := copyBuffers.Get().(*copyBuffer), sha256.New()
	defer copyBuffers.Put(buffer)
	for remaining := info.Size(); remaining > 0; {
		count, err := file.Read(buffer[:min(remaining, int64(len(buffer)))])
		if errors.Is(err, io.EOF) {
			return ErrChanged
		}
		if err = cmp.Or(err, context.Cause(ctx)); err != nil {
			return err
		}
		digest.Write(buffer[:count])
		remaining -= int64(count)
	}
	final, err := file.Stat()
	if err != nil {
		return err
	}
	if !os.SameFile(info, final) || info.Size() != final.Size() || !info.ModTime().Equal(final.ModTime()) ||
		getVersion(info) != getVersion(final) {
		return ErrChanged
	}
	if digest.Sum(entry.Fingerprint[:0]); entry.Size > wire.MaxPackedFileSize {
		s.proofs.Store(entry.Fingerprint, wire.ComputeProof(digest))
	}
	if isTracked {
		entry.version = getVersion(info)
	}
	return nil
}

// getMode gives no other user write access on Windows, where every file claims to grant it.
func getMode(info fs.FileInfo) fs.FileMode {
	if runtime.GOOS == "windows" {
		return info.Mode().Perm() &^ 0o022
	}
	return info.Mode().Perm()
}

// getLocalName converts the path of an entry that was scanned, or that filepath.Localize has accepted.
func getLocalName(entryPath string) string { return cmp.Or(filepath.FromSlash(entryPath), ".") }
