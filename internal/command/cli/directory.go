package cli

import (
	"os"
	"sync"
)

// directoryCache shares the handle of a subdirectory of root among the workers that use it at the
// same time. An os.Root opens every element of a path in every call, so operations on a file are
// cheapest through a handle of its own directory (journal/recursive-get.md).
type directoryCache struct {
	root    *os.Root
	mutex   sync.Mutex
	entries map[string]*cachedDirectory
}

type cachedDirectory struct {
	getHandle func() (*os.Root, error)
	userCount int
}

// useDirectory creates the directory name if it is absent, and calls use with its handle.
func (c *directoryCache) useDirectory(name string, use func(*os.Root) error) error {
	entry := c.acquireEntry(name)
	handle, err := entry.getHandle()
	if err == nil {
		err = use(handle)
	}
	if wasLast := c.releaseEntry(name); wasLast && handle != nil {
		_ = handle.Close()
	}
	return err
}

func (c *directoryCache) acquireEntry(name string) *cachedDirectory {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries[name] == nil {
		c.entries[name] = &cachedDirectory{getHandle: sync.OnceValues(func() (*os.Root, error) {
			if err := c.root.MkdirAll(name, 0o777); err != nil {
				return nil, err
			}
			return c.root.OpenRoot(name)
		})}
	}
	c.entries[name].userCount++
	return c.entries[name]
}

func (c *directoryCache) releaseEntry(name string) (wasLast bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries[name].userCount--
	if wasLast = c.entries[name].userCount == 0; wasLast {
		delete(c.entries, name)
	}
	return wasLast
}
