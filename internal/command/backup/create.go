package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/command/compare"
)

// maxReadAttempts bounds the versions of one path or tag that a run tries to read.
const maxReadAttempts = 8

var errUnstable = errors.New("it was overwritten or deleted during every attempt")

type creator struct {
	*job
	remote   *client.Client
	segments segmentWriter
	// stored holds contents that the store is known to have.
	stored *lru.Cache[content, struct{}]
	// rootSizes has the trees that this run has stored whole, by the hash of their root.
	rootSizes                *lru.Cache[string, int64]
	copies                   singleflight.Group
	copiedCount, copiedBytes atomic.Int64
}

// Create adds a backup to the store. If the cluster has lost some content, it commits a backup of the
// rest, and returns both its summary and an error.
func Create(ctx context.Context, remote *client.Client, options Options) (*Summary, error) {
	ctx = client.KeepLastRead(ctx)
	summary := &Summary{Version: formatVersion, Prefix: options.Prefix, Started: time.Now().UTC()}
	if err := remote.CallJSON(ctx, http.MethodGet, schema.ClusterRoute, nil, &summary.Cluster); err != nil {
		return nil, err
	}
	c := creator{job: newJob(options), remote: remote, segments: segmentWriter{store: options.Store, summary: summary}}
	c.stored, _ = lru.New[content, struct{}](recentContentCount) // fails only for a size below 1
	c.rootSizes, _ = lru.New[string, int64](recentContentCount)
	steps := []func(context.Context) error{
		c.checkTarget, c.copyPolicies, c.copyFiles, c.copyImages, c.segments.flushSegment,
	}
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return nil, err
		}
	}
	summary.Finished, summary.LostCount = time.Now().UTC(), c.failureCount
	summary.CopiedCount, summary.CopiedBytes = c.copiedCount.Load(), c.copiedBytes.Load()
	if summary.TreeCount > 0 {
		summary.Version = treeFormatVersion
	}
	if err := commitSummary(ctx, options.Store, summary); err != nil {
		return nil, err
	}
	if summary.LostCount > 0 {
		return summary, fmt.Errorf("the backup lacks %d files or images that the cluster could not deliver",
			summary.LostCount)
	}
	return summary, nil
}

// checkTarget refuses a store that the cluster itself serves, under whatever address.
func (c *creator) checkTarget(ctx context.Context) error {
	target, err := c.Store.identifyCluster(ctx)
	if err != nil || target.IDHash == "" || target != c.segments.summary.Cluster {
		return err
	}
	return errors.New("the S3 endpoint is this cluster, so the backup would be lost with it; " +
		"name another with --s3-endpoint")
}

func (c *creator) copyFiles(ctx context.Context) error {
	var files []client.File
	for entry, err := range c.remote.List(ctx, client.ListOptions{Prefix: c.Prefix}) {
		if files = append(files, entry.File); err == nil && len(files) == segmentLength {
			err, files = c.copySegment(ctx, files), nil
		}
		if err != nil {
			return err
		}
	}
	return c.copySegment(ctx, files)
}

func (c *creator) copySegment(ctx context.Context, files []client.File) error {
	if err := c.copySmallContents(ctx, files); err != nil {
		return err
	}
	records := make([]record, len(files))
	err := c.runParallel(ctx, len(files), func(ctx context.Context, index int) error {
		switch copied, err := c.copyPath(ctx, &files[index]); {
		case err == nil:
			records[index] = copied
			c.reportProgress(records[index])
		case isLost(err), errors.Is(err, errUnstable):
			c.reportFailure(files[index].Path, err)
		case !errors.Is(err, client.ErrNotFound): // A path may be deleted after its listing.
			return err
		}
		return nil
	})
	if err != nil {
		return err
	}
	return c.segments.addRecords(ctx, records)
}

// copyPath stores the file or the tree at the path of listed. If that was overwritten since, it stores a later version.
func (c *creator) copyPath(ctx context.Context, listed *client.File) (copied record, err error) {
	for range maxReadAttempts {
		if listed.Tree == nil {
			copied = record{File: listed}
			err = c.copyContent(ctx, getContent(listed), func() (*client.Reader, error) { return c.openVersion(ctx, listed) })
		} else {
			copied = record{}
			copied.Tree, err = c.copyTree(ctx, listed)
		}
		switch {
		case errors.Is(err, client.ErrIsTree), errors.Is(err, client.ErrNotTree):
			current, err := compare.StatWithHeaders(ctx, c.remote, listed.Path)
			if err != nil {
				return copied, err
			}
			*listed = current
		case !errors.Is(err, client.ErrPrecondition): // An interrupted read cannot resume after an overwrite.
			return copied, err
		}
	}
	return copied, errUnstable
}

// openVersion reads the path of file. If that has another content by now, it updates file.
func (c *creator) openVersion(ctx context.Context, file *client.File) (*client.Reader, error) {
	reader, err := c.remote.Get(ctx, file.Path, nil)
	if err != nil || reader.SHA256 == file.SHA256 {
		return reader, err
	}
	_ = reader.Close() // Only this rare case requests the attributes, whose header may exceed a proxy's limit.
	if reader, err = c.remote.Get(ctx, file.Path, &client.ReadOptions{NeedsAllAttributes: true}); err != nil {
		return nil, err
	}
	*file = reader.File
	return reader, nil
}

// copyContent makes the store hold expected, or else whatever open yields.
func (c *creator) copyContent(ctx context.Context, expected content, open func() (*client.Reader, error)) (err error) {
	// A concurrent copy reads another path, which may have changed, so only its success counts.
	for isOwnCopy := false; !isOwnCopy && !c.stored.Contains(expected); {
		_, _, _ = c.copies.Do(expected.SHA256, func() (any, error) {
			isOwnCopy, err = true, c.copyIfMissing(ctx, expected, open)
			return nil, nil
		})
	}
	return err
}

func (c *creator) copyIfMissing(ctx context.Context, expected content, open func() (*client.Reader, error)) error {
	if isMissing, err := c.checkMissing(ctx, expected); !isMissing {
		return err
	}
	return retryInterrupted(ctx, func() error { return c.copyStream(ctx, expected.Size, open) })
}

// checkMissing asks the store about item, and remembers it if it is present.
func (c *creator) checkMissing(ctx context.Context, item content) (isMissing bool, _ error) {
	_, err := findContent(ctx, c.Store, item)
	if errors.Is(err, errDamaged) {
		return true, nil
	}
	if err == nil {
		c.stored.Add(item, struct{}{})
	}
	return false, err
}

// copyStream stores what open yields. The reader verifies the hash before its last bytes.
func (c *creator) copyStream(ctx context.Context, expectedSize int64, open func() (*client.Reader, error)) error {
	return c.runTransfer(ctx, expectedSize, func() error {
		reader, err := open()
		if err != nil {
			return err
		}
		defer reader.Close()
		return c.storeCopy(ctx, getContent(&reader.File), reader)
	})
}

// storeCopy stores item, and counts it as copied.
func (c *creator) storeCopy(ctx context.Context, item content, source io.Reader) error {
	if err := writeContent(ctx, c.Store, item, source); err != nil {
		return err
	}
	c.stored.Add(item, struct{}{})
	c.copiedCount.Add(1)
	c.copiedBytes.Add(item.Size)
	return nil
}

func isLost(err error) bool {
	return errors.Is(err, client.ErrContentMissing) || errors.Is(err, client.ErrCorrupt)
}
