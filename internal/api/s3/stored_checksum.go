package s3

import (
	"bytes"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
)

const checksumCacheSize = 4096

// checksumCache holds the checksums of stored contents, so that a node reads a popular one once to skip its uploads.
type checksumCache struct {
	// digests and reads are keyed by formatCacheKey.
	digests *lru.Cache[string, []byte]
	reads   singleflight.Group
}

func newChecksumCache() *checksumCache {
	digests, _ := lru.New[string, []byte](checksumCacheSize) // fails only for a size below 1
	return &checksumCache{digests: digests}
}

func (p *payload) formatCacheKey(algorithm *checksumAlgorithm) string {
	return string(p.fingerprint[:]) + algorithm.name
}

// addVerified records the checksums of a body that was read and saved.
func (c *checksumCache) addVerified(body *payload) {
	for _, verified := range body.checksums {
		c.digests.Add(body.formatCacheKey(verified.algorithm), verified.expected)
	}
}

// verifyStored reports whether the stored content with the fingerprint of body has the checksums that body declares.
func (c *checksumCache) verifyStored(body *payload, copyContent volume.ContentCopier) bool {
	for _, declared := range body.checksums {
		if declared.hash != nil && !bytes.Equal(c.findDigest(body, declared.algorithm, copyContent), declared.expected) {
			return false
		}
	}
	return true
}

// findDigest returns nil if the content cannot be read.
func (c *checksumCache) findDigest(
	body *payload, algorithm *checksumAlgorithm, copyContent volume.ContentCopier,
) []byte {
	key := body.formatCacheKey(algorithm)
	digest, _, _ := c.reads.Do(key, func() (any, error) {
		digest, isCached := c.digests.Get(key)
		if hash := algorithm.newHash(); !isCached && copyContent(hash) == nil {
			digest = hash.Sum(nil)
			c.digests.Add(key, digest)
		}
		return digest, nil
	})
	return digest.([]byte)
}
