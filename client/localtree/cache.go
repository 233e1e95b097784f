package localtree

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/client"
)

const (
	// MinCacheSize is the least limit of a Cache. Its empty directories take 1 MiB.
	MinCacheSize = 16 << 20

	// contentDirectory has a subdirectory for the first byte of each fingerprint. Nothing outside it is ever evicted.
	contentDirectory = "content-1"
	// ledgerName is a file with one byte for each ledgerUnit bytes that the cache may use. Its size is a counter that
	// concurrent processes can raise by appending, under a shared lock. An eviction has the exclusive one.
	ledgerName = "usage-1"
	ledgerUnit = 64 << 10
	// diskBlockSize is what a file system allocates at least.
	diskBlockSize = 4 << 10

	// A process reserves 1/reservationDivisor of the limit at a time, up to maxReservationSize.
	reservationDivisor = 64
	maxReservationSize = 4 << 20
	// An eviction frees 1/evictionDivisor of the limit, and no larger content is cached.
	evictionDivisor = 4
	// useTimeResolution spares most reads the update of their file's time.
	useTimeResolution = time.Minute
)

var (
	errTooLargeToCache = errors.New("the content is too large for the cache")
	errEvicting        = errors.New("another process is evicting contents")
)

// Cache is a client.ContentCache in a directory that concurrent processes may share. It evicts the least recently used
// contents. It shares no inode with an extracted file, so a job that edits its files does not change it.
type Cache struct {
	directory string
	maxSize   int64

	mutex sync.Mutex
	// reservedSize is what this process has added to the ledger, and not used yet.
	reservedSize int64
}

// OpenCache creates directory if it is absent, for the current user only. maxSize limits its bytes on the disk.
func OpenCache(directory string, maxSize int64) (*Cache, error) {
	if maxSize < MinCacheSize {
		return nil, fmt.Errorf("the cache size %d is under %d bytes", maxSize, MinCacheSize)
	}
	c := &Cache{directory: filepath.Clean(directory), maxSize: maxSize}
	err := os.MkdirAll(directory, 0o700)
	if err == nil {
		err = c.extendLedger(0) // The limit may be lower than before.
	}
	if err != nil && !errors.Is(err, errEvicting) {
		return nil, fmt.Errorf("open the cache: %w", err)
	}
	return c, nil
}

func (c *Cache) getName(fingerprint client.Fingerprint) string {
	name := hex.EncodeToString(fingerprint[:])
	const separator = string(filepath.Separator)
	return c.directory + separator + contentDirectory + separator + name[:2] + separator + name
}

// Open returns bytes that the caller must verify. They are incomplete while another process writes them.
func (c *Cache) Open(fingerprint client.Fingerprint) (io.ReadSeekCloser, error) {
	file, err := os.OpenFile(c.getName(fingerprint), readFlags, 0)
	if err != nil {
		return nil, err
	}
	if info, err := file.Stat(); err == nil {
		recordUse(file.Name(), info.ModTime())
	}
	return file, nil
}

// ReadFull is Open for a content that fills data.
func (c *Cache) ReadFull(fingerprint client.Fingerprint, data []byte) error {
	name := c.getName(fingerprint)
	file, err := openRawFile(name, readFlags, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	if status, err := file.readStatus(); err == nil {
		recordUse(name, status.modified)
	}
	_, err = io.ReadFull(file, data)
	return err
}

func recordUse(name string, lastUse time.Time) {
	if time.Since(lastUse) > useTimeResolution {
		_ = os.Chtimes(name, time.Time{}, time.Now()) // The content is otherwise evicted earlier.
	}
}

// Create fails if the content exists, so no open file is ever rewritten. The result must be closed exactly once.
func (c *Cache) Create(fingerprint client.Fingerprint, size int64) (io.WriteCloser, error) {
	if size > c.maxSize/evictionDivisor {
		return nil, errTooLargeToCache
	}
	if err := c.reserveSpace(roundUp(size, diskBlockSize)); err != nil {
		return nil, err
	}
	name := c.getName(fingerprint)
	file, err := openRawFile(name, createFlags, 0o666)
	if errors.Is(err, fs.ErrNotExist) && os.MkdirAll(filepath.Dir(name), 0o777) == nil {
		file, err = openRawFile(name, createFlags, 0o666)
	}
	if err != nil {
		return nil, err
	}
	return file, nil
}

// Remove ignores failures.
func (c *Cache) Remove(fingerprint client.Fingerprint) { _ = os.Remove(c.getName(fingerprint)) }

func roundUp(size, unit int64) int64 { return (size + unit - 1) / unit * unit }

// reserveSpace counts size before it is written, so that a killed process leaves nothing uncounted.
func (c *Cache) reserveSpace(size int64) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.reservedSize < size {
		added := roundUp(max(size, min(c.maxSize/reservationDivisor, maxReservationSize)), ledgerUnit)
		if err := c.extendLedger(added); err != nil {
			return err
		}
		c.reservedSize = added
	}
	c.reservedSize -= size
	return nil
}

// extendLedger adds size to the ledger. If that then exceeds the limit, it evicts contents and corrects the ledger.
func (c *Cache) extendLedger(size int64) error {
	ledger, err := os.OpenFile(filepath.Join(c.directory, ledgerName), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o666)
	if err != nil {
		return err
	}
	defer ledger.Close()
	if isLockedByOther(ledger, false) {
		return errEvicting
	}
	if _, err := ledger.Write(make([]byte, size/ledgerUnit)); err != nil {
		return err
	}
	if info, err := ledger.Stat(); err != nil || info.Size()*ledgerUnit <= c.maxSize {
		return err
	}
	if isLockedByOther(ledger, true) {
		return errEvicting
	}
	usedSize := c.evictContents(c.maxSize - c.maxSize/evictionDivisor - size)
	return os.Truncate(ledger.Name(), roundUp(usedSize+size, ledgerUnit)/ledgerUnit)
}

// evictContents removes the least recently used contents beyond keptSize, and returns the size of the others.
func (c *Cache) evictContents(keptSize int64) (usedSize int64) {
	type cachedFile struct {
		name           string
		size, lastUsed int64
	}
	var files []cachedFile
	// Another process may remove any entry meanwhile.
	_ = filepath.WalkDir(filepath.Join(c.directory, contentDirectory), func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return nil
		}
		info, err := entry.Info()
		if err != nil {
			return nil
		}
		size := roundUp(info.Size(), diskBlockSize)
		if usedSize += size; !entry.IsDir() {
			files = append(files, cachedFile{name, size, info.ModTime().UnixNano()})
		}
		return nil
	})
	slices.SortFunc(files, func(a, b cachedFile) int { return cmp.Compare(a.lastUsed, b.lastUsed) })
	for ; len(files) > 0 && usedSize > keptSize; files = files[1:] {
		if err := os.Remove(files[0].name); err == nil || errors.Is(err, fs.ErrNotExist) {
			usedSize -= files[0].size
		}
	}
	return usedSize
}
