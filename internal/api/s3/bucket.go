package s3

import (
	"encoding/xml"
	"errors"
	"maps"
	"net/http"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

const (
	// A bucket exists while it has a marker, at bucketMarkerPrefix + "BUCKET/", or holds a path.
	bucketMarkerPrefix = statePrefix + "bucket/"
	maxBucketPageSize  = 10000
)

var bucketNamePattern = regexp.MustCompile(`^[a-z0-9]+((\.|-+)[a-z0-9]+)*$`)

// unreachableBuckets can start a path, but no S3 request: the gateway routes all but the first to
// other front ends.
var unreachableBuckets = []string{"", "-", "v1", "v2"}

// createBucket succeeds for an existing bucket, as S3 does in us-east-1. It ignores the location.
func (c *call) createBucket() error {
	if err := c.validateBucketName(); err != nil {
		return err
	}
	if c.request.ContentLength != 0 { // An upload whose URL lacks a key must not be acknowledged.
		var configuration struct {
			XMLName xml.Name `xml:"CreateBucketConfiguration"`
		}
		if err := c.decodeXML(c.openChecksummedPayload, &configuration); err != nil {
			return err
		}
	}
	target := volume.Target{Path: bucketMarkerPrefix + c.path, Precondition: core.Precondition{MustNotExist: true}}
	target.Idempotency = c.getIdempotency(target.Path, 0)
	_, err := access.SaveMarker(c.ctx, c.session, target)
	if err != nil && !errors.Is(err, core.ErrPrecondition) {
		return err
	}
	c.writer.Header().Set("Location", "/"+c.bucket)
	return nil
}

// validateBucketName accepts any name of a bucket that exists, because a save creates one without this check.
func (c *call) validateBucketName() error {
	if _, err := netip.ParseAddr(c.bucket); err != nil && len(c.bucket) >= 3 && len(c.bucket) <= 63 &&
		bucketNamePattern.MatchString(c.bucket) {
		return nil
	}
	if err := c.checkBucketExists(); err == nil || access.IsTransient(err) {
		return err
	}
	return invalidBucketName.errorf("bucket name %.80q is not a lower-case DNS name of 3 to 63 characters", c.bucket)
}

// deleteBucket removes only markers, so an object that is saved concurrently keeps the bucket.
func (c *call) deleteBucket() error {
	if err := c.session.Authorize(auth.Delete, c.path); err != nil {
		return err
	}
	hasObjects, err := c.session.HasPaths(c.ctx, c.path, c.path)
	if err != nil {
		return err
	}
	err = c.deleteMarker(c.path, hasObjects) // the directory marker that put -r may have saved
	if access.IgnoreNotFound(err) == nil {
		if markerErr := c.deleteMarker(bucketMarkerPrefix+c.path, false); !errors.Is(markerErr, core.ErrNotFound) {
			err = markerErr
		}
	}
	if errors.Is(err, core.ErrPrecondition) {
		return bucketNotEmpty.errorf("bucket %q is not empty", c.bucket)
	} else if err != nil {
		return c.translateMarkerError(err)
	}
	c.writer.WriteHeader(http.StatusNoContent)
	return nil
}

// deleteMarker deletes the empty file at path. With isRefused, it only returns the result of an earlier attempt, or
// core.ErrPrecondition.
func (c *call) deleteMarker(path core.Path, isRefused bool) error {
	deletion := volume.DeleteRequest{Path: path, Idempotency: c.getIdempotency(path, 0)}
	if isRefused {
		return c.getIdempotentDeletionResult(deletion, core.ErrPrecondition)
	}
	deletion.Precondition = core.Precondition{Match: []core.Fingerprint{core.EmptyFingerprint}, ReportsAbsence: true}
	return c.session.Delete(c.ctx, deletion)
}

// checkBucketExists serves HeadBucket. Other operations call it only after they found nothing.
func (c *call) checkBucketExists() error {
	if hasObjects, err := c.session.HasPaths(c.ctx, core.Path(c.bucket+"/"), ""); hasObjects || err != nil {
		return err
	}
	_, err := c.session.Stat(c.ctx, bucketMarkerPrefix+core.Path(c.bucket+"/"))
	return c.translateMarkerError(err)
}

func (c *call) translateMarkerError(err error) error {
	if errors.Is(err, core.ErrNotFound) {
		return noSuchBucket.errorf("bucket %q does not exist", c.bucket)
	}
	return err
}

// getBucketLocation reports the default region, also for a bucket that does not exist: minio-go
// asks before the PutObject that would create it.
func (c *call) getBucketLocation() error { return c.writeResult("LocationConstraint", "") }

// getBucketVersioning reports that versioning was never enabled. rclone asks before a purge.
func (c *call) getBucketVersioning() error {
	if err := c.checkBucketExists(); err != nil {
		return err
	}
	return c.writeResult("VersioningConfiguration", "")
}

func (c *call) listBuckets() error {
	limit, err := c.parseCount("max-buckets", maxBucketPageSize, maxBucketPageSize)
	if err != nil {
		return err
	}
	creationTimes, err := c.findBuckets()
	if err != nil {
		return err
	}
	type bucketEntry struct{ Name, CreationDate string }
	var result struct {
		Buckets           struct{ Bucket []bucketEntry }
		ContinuationToken xmlText `xml:",omitempty"`
	}
	for _, name := range slices.Sorted(maps.Keys(creationTimes)) {
		isVisible := c.session.HasGrantUnder(auth.AllGrants, core.Path(name+"/")) && isXMLCompatible(name)
		if name < c.query.Get("continuation-token") || !strings.HasPrefix(name, c.query.Get("prefix")) || !isVisible {
			continue
		}
		if len(result.Buckets.Bucket) == limit {
			result.ContinuationToken = xmlText(name)
			break
		}
		result.Buckets.Bucket = append(result.Buckets.Bucket, bucketEntry{name, formatTime(creationTimes[name])})
	}
	return c.writeResult("ListAllMyBucketsResult", result)
}

// findBuckets maps each bucket to its creation time, which is zero for a bucket without a marker.
func (c *call) findBuckets() (map[string]core.Timestamp, error) {
	directories, err := c.session.ListTopDirectories(c.ctx)
	if err != nil {
		return nil, err
	}
	markers, err := access.ListAll(c.ctx, c.session, core.ListRequest{Prefix: bucketMarkerPrefix})
	creationTimes := map[string]core.Timestamp{}
	for _, prefix := range directories {
		creationTimes[strings.TrimSuffix(string(prefix), "/")] = 0
	}
	for _, marker := range markers.Files {
		creationTimes[strings.TrimSuffix(string(marker.Path[len(bucketMarkerPrefix):]), "/")] = marker.Modified
	}
	for _, name := range unreachableBuckets {
		delete(creationTimes, name)
	}
	return creationTimes, err
}
