package testcluster

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/testsupport/faultinject"
)

// Disk is a data directory that no node uses.
type Disk struct{ path string }

func (c *Cluster) newDisk() Disk { return Disk{filepath.Join(c.t.TempDir(), "disk")} }

// EraseDisk removes all directories of a node that is down.
func (n *Node) EraseDisk() {
	for _, directory := range append([]string{n.DataDirectory}, n.DiskDirectories...) {
		require.NoError(n.cluster.t, os.RemoveAll(directory))
	}
}

func (n *Node) listBlobDirectories() []string {
	directories := []string{filepath.Join(n.DataDirectory, "blobs")}
	for _, directory := range n.DiskDirectories {
		subdirectories, _ := filepath.Glob(filepath.Join(directory, "[a-z]*")) // all but the label
		directories = append(directories, subdirectories...)
	}
	return directories
}

// DetachDisk takes the data directory from a node that is down.
func (n *Node) DetachDisk() Disk {
	disk := n.cluster.newDisk()
	require.NoError(n.cluster.t, os.Rename(n.DataDirectory, disk.path))
	return disk
}

// AttachDisk replaces the data directory of a node that is down.
func (n *Node) AttachDisk(disk Disk) {
	n.EraseDisk()
	require.NoError(n.cluster.t, os.Rename(disk.path, n.DataDirectory))
}

// CopyDisk copies the data directory. It pauses a running node meanwhile.
func (n *Node) CopyDisk() Disk {
	if n.IsRunning() {
		n.Pause()
		defer n.Resume()
	}
	t, disk := n.cluster.t, n.cluster.newDisk()
	// Another thread may still be finishing a system call that removes a file.
	WaitUntil(t, func() error {
		require.NoError(t, os.RemoveAll(disk.path))
		return os.CopyFS(disk.path, os.DirFS(n.DataDirectory))
	})
	return disk
}

// MeasureBlobBytes returns the size of the files of all blob stores, without their holes.
func (c *Cluster) MeasureBlobBytes() (total int64) {
	for _, node := range c.Nodes {
		for _, directory := range node.listBlobDirectories() {
			total += faultinject.SumFileSizes(directory)
		}
	}
	return total
}

// WaitForBlobBytes waits until MeasureBlobBytes is at most limit.
func (c *Cluster) WaitForBlobBytes(limit int64) {
	c.t.Helper()
	WaitUntil(c.t, func() error {
		size := c.MeasureBlobBytes()
		return Checkf(size <= limit, "the blob files have %d bytes, expected at most %d", size, limit)
	})
}

// Replica is a copy of some content that was found on a disk.
type Replica struct {
	path   string
	offset int64
}

// FindReplicas searches the node's blob files for content, without asking the node.
func (n *Node) FindReplicas(content []byte) (replicas []Replica) {
	for _, directory := range n.listBlobDirectories() {
		replicas = append(replicas, findReplicas(directory, content)...)
	}
	return replicas
}

func findReplicas(directory string, content []byte) (replicas []Replica) {
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(path) // empty for a directory or a removed file
		for _, rest, isFound := bytes.Cut(data, content); isFound; _, rest, isFound = bytes.Cut(rest, content) {
			replicas = append(replicas, Replica{path, int64(len(data) - len(rest) - len(content))})
		}
		return nil
	})
	return replicas
}

// ListHolders returns the running nodes whose disks hold content intact.
func (c *Cluster) ListHolders(content []byte) []*Node {
	return slices.DeleteFunc(c.ListRunningNodes(), func(node *Node) bool {
		return len(node.FindReplicas(content)) == 0
	})
}

// WaitForHolders waits until ListHolders returns count nodes.
func (c *Cluster) WaitForHolders(content []byte, count int) (holders []*Node) {
	c.t.Helper()
	WaitUntil(c.t, func() error {
		holders = c.ListHolders(content)
		return Checkf(len(holders) == count, "%d nodes hold content %s, expected %d",
			len(holders), HashContent(content), count)
	})
	return holders
}

// CorruptContent flips one bit at offset in each of the node's copies of content.
func (n *Node) CorruptContent(content []byte, offset int64) {
	// Compaction may move a blob between the search and the write.
	WaitUntil(n.cluster.t, func() error {
		for _, replica := range n.FindReplicas(content) {
			file, err := os.OpenFile(replica.path, os.O_WRONLY, 0)
			if err != nil {
				return err
			}
			_, err = file.WriteAt([]byte{content[offset] ^ 1}, replica.offset+offset)
			if err := errors.Join(err, file.Close()); err != nil {
				return err
			}
		}
		return Checkf(len(n.FindReplicas(content)) == 0, "%s still has an intact replica", n.Name)
	})
}
