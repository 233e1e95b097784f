package s3

import (
	"crypto/md5"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

// rclone compares files by MD5, and counts a file without one as matching. If an ETag is no MD5, it
// sends HeadObject and looks for md5Key, so the MD5 is computed then (journal/s3-etag.md).
const (
	md5Key = "x-amz-meta-md5chksum"
	// maxMD5Size is the size of the largest object that can have an MD5 ETag in Amazon S3.
	maxMD5Size = 5 << 30
	// The MD5 of a content of at least minCachedMD5Size is kept in an empty, expiring file, whose
	// path is md5CachePrefix and the fingerprint.
	minCachedMD5Size = 256 << 10
	md5CachePrefix   = statePrefix + "md5/"
	md5CacheLifetime = 90 * 24 * time.Hour
)

// contentMD5 is the base64 MD5 of the content with a fingerprint.
type contentMD5 struct {
	fingerprint core.Fingerprint
	value       string
}

// resolveMissingMD5 returns the zero value unless rclone asks for an object that has no stored MD5.
func (c *call) resolveMissingMD5() (contentMD5, error) {
	if c.request.Method != http.MethodHead || !strings.HasPrefix(c.request.UserAgent(), "rclone/") {
		return contentMD5{}, nil
	}
	file, err := c.Volume.Stat(c.ctx, c.path)
	metadata := file.Attributes.Metadata
	if err != nil || file.Size > maxMD5Size || len(metadata[etagKey]) == 2*md5.Size || metadata[md5Key] != "" {
		return contentMD5{}, err
	}
	if file.Size >= minCachedMD5Size {
		if cached, err := c.Volume.Stat(c.ctx, getMD5CachePath(file)); !errors.Is(err, core.ErrNotFound) {
			return contentMD5{file.Fingerprint, cached.Attributes.Metadata[md5Key]}, err
		}
	}
	return c.computeMD5()
}

func (c *call) computeMD5() (contentMD5, error) {
	file, body, err := c.Volume.Get(c.ctx, c.path, nil)
	if err != nil {
		return contentMD5{}, err
	}
	defer body.Close()
	digest := md5.New()
	if _, err := io.Copy(digest, body); err != nil {
		return contentMD5{}, err
	}
	computed := contentMD5{file.Fingerprint, encodeChecksum(digest.Sum(nil))}
	if file.Size >= minCachedMD5Size {
		attributes := core.Attributes{Metadata: map[string]string{md5Key: computed.value}, Expires: core.NewTimestamp(time.Now().Add(md5CacheLifetime))}
		// After a failure, the next request computes the MD5 again.
		_, _ = c.saveMarker(volume.Target{Path: getMD5CachePath(file), Attributes: attributes})
	}
	return computed, nil
}

func getMD5CachePath(file core.File) core.Path {
	return md5CachePrefix + core.Path(file.Fingerprint.String())
}
