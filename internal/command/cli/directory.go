package cli

import (
	"os"
	"path/filepath"
	"sync"
)

// retainedDirectoryCount is the number of recently opened directories whose handles outlive their uses.
const retainedDirectoryCount = 64

// directoryCache shares the handle of a subdirectory of root among its users. An os.Root opens every element
// of a path in every call, so operations on a file are cheapest through a handle of its own directory
// (journal/recursive-get.md).
type directoryCache struct {
	root    *os.Root
	mutex   sync.Mutex
	entries map[string]*cachedDirectory
	// retained is in the order of opening. It counts as a user of its entries.
	retained []*cachedDirectory
}

type cachedDirectory struct {
	name      string
	opening   sync.Once
	handle    *os.Root
	err       error
	userCount int
}

func newDirectoryCache(root *os.Root) *directoryCache {
	return &directoryCache{root: root, entries: map[string]*cachedDirectory{}}
}

// useDirectory calls use with the handle of the directory name.
func (c *directoryCache) useDirectory(name string, use func(*os.Root) error) error {
	entry := c.acquireEntry(name)
	defer func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.releaseEntry(entry)
	}()
	entry.opening.Do(func() { entry.handle, entry.err = c.openDirectory(name) })
	if entry.err != nil {
		return entry.err
	}
	return use(entry.handle)
}

// openDirectory makes one system call if the parent of name is open.
func (c *directoryCache) openDirectory(name string) (handle *os.Root, err error) {
	if parent := filepath.Dir(name); parent != "." {
		err = c.useDirectory(parent, func(parentHandle *os.Root) (err error) {
			handle, err = parentHandle.OpenRoot(filepath.Base(name))
			return err
		})
		if err == nil {
			return handle, nil
		}
	}
	return c.root.OpenRoot(name) // A symbolic link may lead outside the parent, but stay inside the root.
}

func (c *directoryCache) acquireEntry(name string) *cachedDirectory {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := c.entries[name]
	if entry == nil {
		entry = &cachedDirectory{name: name, userCount: 1}
		c.entries[name], c.retained = entry, append(c.retained, entry)
		c.trimRetained(retainedDirectoryCount)
	}
	entry.userCount++
	return entry
}

// trimRetained requires c.mutex.
func (c *directoryCache) trimRetained(maxCount int) {
	for ; len(c.retained) > maxCount; c.retained = c.retained[1:] {
		c.releaseEntry(c.retained[0])
	}
}

// releaseEntry requires c.mutex.
func (c *directoryCache) releaseEntry(entry *cachedDirectory) {
	if entry.userCount--; entry.userCount > 0 {
		return
	}
	delete(c.entries, entry.name)
	if entry.handle != nil {
		_ = entry.handle.Close() // Nothing was written through it.
	}
}

// closeHandles also closes root.
func (c *directoryCache) closeHandles() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.trimRetained(0)
	_ = c.root.Close()
}
