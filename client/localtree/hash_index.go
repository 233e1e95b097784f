package localtree

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"

	"github.com/wutong-build/dedupvol/client"
)

// The hash index of a directory has the hashes of its files by their versions. A version is recorded only if every later
// write must change it:
//   - Its change time, which no program can set, is before the tick of the clock in which the hashing began.
//   - The file system takes that time from this host's clock, also for a write through a mapping.
//   - No program had the file open for writing, since only the first write to a mapped page changes the time.
//   - The host was not restarted since, which can lose the bytes of a file and keep its times.
//
// journal/tree-cache.md has the alternatives.

const (
	versionFieldCount = 5
	hashRecordSize    = 8*versionFieldCount + sha256.Size
)

// fileVersion has the device, the inode, the size, and the times of modification and of change in nanoseconds.
type fileVersion [versionFieldCount]int64

// changeClock is a lower bound of the change time of every later write, in nanoseconds.
type changeClock int64

// isAfter reports whether a later write gives the file another change time. A time in whole seconds may be rounded.
func (c changeClock) isAfter(version fileVersion) bool {
	const second = 1e9
	changed := version[versionFieldCount-1]
	if changed%second == 0 {
		changed += second
	}
	return changed < int64(c)
}

type hashRecord struct {
	version     fileVersion
	fingerprint client.Fingerprint
}

type hashIndex map[fileVersion]client.Fingerprint

func (i hashIndex) isEqual(records []hashRecord) bool {
	for _, record := range records {
		if i[record.version] != record.fingerprint {
			return false
		}
	}
	return len(i) == len(records)
}

// getIndexKey names the index of directory among the cached contents.
func getIndexKey(directory string) (client.Fingerprint, error) {
	bootID, err := readBootID()
	if err == nil {
		directory, err = filepath.Abs(directory)
	}
	if err == nil {
		directory, err = filepath.EvalSymlinks(directory)
	}
	return sha256.Sum256([]byte("hash index 1\x00" + bootID + "\x00" + directory)), err
}

// readIndex returns an empty index after any failure.
func (c *Cache) readIndex(directory string) hashIndex {
	key, err := getIndexKey(directory)
	if err != nil {
		return nil
	}
	data, _ := os.ReadFile(c.getName(key))
	checksumOffset := len(data) - crc32.Size
	if checksumOffset < 0 || checksumOffset%hashRecordSize != 0 ||
		crc32.ChecksumIEEE(data[:checksumOffset]) != binary.BigEndian.Uint32(data[checksumOffset:]) {
		return nil
	}
	index := make(hashIndex, checksumOffset/hashRecordSize)
	for data = data[:checksumOffset]; len(data) > 0; data = data[hashRecordSize:] {
		var version fileVersion
		for field := range version {
			version[field] = int64(binary.BigEndian.Uint64(data[8*field:]))
		}
		index[version] = client.Fingerprint(data[8*versionFieldCount:])
	}
	return index
}

// writeIndex ignores failures. An older index stays valid, and a partial one fails its checksum.
func (c *Cache) writeIndex(directory string, records []hashRecord) {
	key, err := getIndexKey(directory)
	if err != nil {
		return
	}
	data := make([]byte, 0, len(records)*hashRecordSize+crc32.Size)
	for _, record := range records {
		for _, field := range record.version {
			data = binary.BigEndian.AppendUint64(data, uint64(field))
		}
		data = append(data, record.fingerprint[:]...)
	}
	data = binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
	c.Remove(key)
	if output, err := c.Create(key, int64(len(data))); err == nil {
		_, _ = output.Write(data)
		_ = output.Close()
	}
}
