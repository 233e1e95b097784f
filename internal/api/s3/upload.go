package s3

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/uploads"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

// A multipart upload consists of these hidden files, all of which expire:
//
//	upload/BUCKET/KEY \x01 ID                        the marker: empty, with the object's attributes and the state
//	parts/BUCKET/KEY \x01 ID \xfe part/NUMBER        a part
//	parts/BUCKET/KEY \x01 ID \xfe whole/LIST_HASH    the concatenation of a list of parts
//
// An upload from disk format 2 has the last two under "data/ID/", where no quota counts them.
//
// Every change of state is conditional on the marker's File.Ref, so of a concurrent completion and
// abort exactly one succeeds.
const (
	uploadMarkerPrefix = statePrefix + "upload/"
	format2DataPrefix  = statePrefix + "data/"
	// dataPrefixEnd is not valid UTF-8, so no key contains it.
	dataPrefixEnd = "\xfe"
	// uploadIDSeparator is the lowest byte of any path, so that markers sort by key and then by ID.
	uploadIDSeparator = "\x01"
	// An upload ID is a creation time of 12 hexadecimal digits, then 32 random ones.
	uploadIDLength = 44

	uploadLifetime = 7 * 24 * time.Hour
	maxPartNumber  = 10000
	minPartSize    = 5 << 20
	// interruptedCompletionAge is how long a retry can resume a completion that failed after its commit.
	interruptedCompletionAge = time.Minute
)

// The metadata keys of a marker that are not attributes of the object.
const (
	uploadStatePrefix     = "upload-"
	uploadAlgorithmKey    = uploadStatePrefix + "checksum-algorithm"
	uploadChecksumTypeKey = uploadStatePrefix + "checksum-type"
	// uploadLayoutKey is absent in disk format 2.
	uploadLayoutKey = uploadStatePrefix + "layout"
	// Only a committed upload has the hash of its part list, and the values for its response.
	uploadListHashKey = uploadStatePrefix + "list-hash"
	uploadETagKey     = uploadStatePrefix + "etag"
	uploadChecksumKey = uploadStatePrefix + "checksum"
)

var errNoSuchUpload = noSuchUpload.errorf("uploadId names no open upload of this key: it was completed, " +
	"was aborted or has expired")

// upload is one version of the marker of a multipart upload.
type upload struct{ core.File }

func (u upload) getID() string     { return string(u.Path[len(u.Path)-uploadIDLength:]) }
func (u upload) isCommitted() bool { return u.Attributes.Metadata[uploadListHashKey] != "" }

func (u upload) getDataPrefix() core.Path {
	if u.Attributes.Metadata[uploadLayoutKey] == "" {
		return formatFormat2DataPrefix(u.Path)
	}
	return formatDataPrefix(u.Path)
}

func formatDataPrefix(marker core.Path) core.Path {
	return namespace.PartPrefix + marker[len(uploadMarkerPrefix):] + dataPrefixEnd
}

func formatFormat2DataPrefix(marker core.Path) core.Path {
	return format2DataPrefix + marker[len(marker)-uploadIDLength:] + "/"
}

func (u upload) getPartPrefix() core.Path { return u.getDataPrefix() + "part/" }

func (u upload) getPartPath(number int) core.Path {
	return u.getPartPrefix() + core.Path(fmt.Sprintf("%05d", number))
}

func (u upload) getWholePath(listHash string) core.Path {
	return u.getDataPrefix() + "whole/" + core.Path(listHash)
}

// getAlgorithm returns nil if the upload was created without a checksum algorithm.
func (u upload) getAlgorithm() *checksumAlgorithm {
	algorithm, _ := findAlgorithm(u.Attributes.Metadata[uploadAlgorithmKey])
	return algorithm
}

func formatMarkerPath(path core.Path, uploadID string) core.Path {
	return uploadMarkerPrefix + path + uploadIDSeparator + core.Path(uploadID)
}

// findUpload returns the upload that the request names. The marker's path includes the authorized
// path of the object, so an upload ID gives no access by itself.
func (c *call) findUpload() (upload, error) {
	id := c.query.Get("uploadId")
	if len(id) != uploadIDLength || strings.Trim(id, "0123456789abcdef") != "" {
		return upload{}, errNoSuchUpload
	}
	marker, err := c.Volume.Stat(c.ctx, formatMarkerPath(c.path, id))
	if errors.Is(err, core.ErrNotFound) {
		err = errNoSuchUpload
	}
	return upload{marker}, err
}

// findOpenUpload returns a committed upload together with errNoSuchUpload.
func (c *call) findOpenUpload() (upload, error) {
	found, err := c.findUpload()
	if found.isCommitted() {
		err = errNoSuchUpload
	}
	return found, err
}

func (c *call) createUpload() error {
	attributes, err := parseAttributes(c.request.Header)
	if err != nil {
		return err
	}
	if err := c.selectUploadChecksum(&attributes); err != nil {
		return err
	}
	setMetadata(&attributes, uploadLayoutKey, "3")
	now := time.Now()
	attributes.Expires = core.NewTimestamp(now.Add(uploadLifetime))
	id := fmt.Sprintf("%012x%x", now.UnixMilli(), core.NewID[[16]byte]())
	target := volume.Target{Path: formatMarkerPath(c.path, id), Attributes: attributes}
	if _, err := api.SaveMarker(c.ctx, c.Volume, target); err != nil {
		return err
	}
	return c.writeResult("InitiateMultipartUploadResult", uploadName{xmlText(c.bucket), xmlText(c.key), id})
}

type uploadName struct {
	Bucket, Key xmlText
	UploadID    string `xml:"UploadId"`
}

// selectUploadChecksum records the requested algorithm and type in attributes and in the response.
func (c *call) selectUploadChecksum(attributes *core.Attributes) error {
	name := c.request.Header.Get(checksumAlgorithmHeader)
	if name == "" {
		return nil
	}
	algorithm, err := findAlgorithm(name)
	if err != nil {
		return err
	}
	checksumType := compositeChecksum
	if algorithm.name == "CRC64NVME" {
		checksumType = fullObjectChecksum
	}
	checksumType = cmp.Or(strings.ToUpper(c.request.Header.Get(checksumTypeHeader)), checksumType)
	if checksumType != compositeChecksum && (checksumType != fullObjectChecksum || algorithm.polynomial == 0) {
		return invalidRequest.errorf("checksum type %.40q is not valid for the algorithm %s",
			checksumType, algorithm.name)
	}
	setMetadata(attributes, uploadAlgorithmKey, algorithm.name)
	setMetadata(attributes, uploadChecksumTypeKey, checksumType)
	c.writer.Header().Set(checksumAlgorithmHeader, algorithm.name)
	c.writer.Header().Set(checksumTypeHeader, checksumType)
	return nil
}

// uploadPart serves UploadPart and UploadPartCopy.
func (c *call) uploadPart() error {
	number, err := strconv.Atoi(c.query.Get("partNumber"))
	if err != nil || number < 1 || number > maxPartNumber {
		return invalidArgument.errorf("partNumber %.20q is not between 1 and %d",
			c.query.Get("partNumber"), maxPartNumber)
	}
	open, err := c.findOpenUpload()
	if err != nil {
		return err
	}
	target := volume.Target{Path: open.getPartPath(number), UploadOwner: c.path}
	target.Attributes.Expires = open.Attributes.Expires
	namespace.SetUploadMark(&target.Attributes)
	if c.request.Header[copySourceHeader] != nil {
		target.Idempotency = c.getIdempotency(target.Path, core.UnknownSize)
		result, err := c.copyPart(target, open.getAlgorithm())
		if api.CopyNeedsRecall(err) {
			result, err = c.Volume.RecallSave(c.ctx, target, err)
		}
		if err != nil {
			return err
		}
		if err := c.confirmOpen(open); err != nil {
			return err
		}
		return c.writeResult("CopyPartResult", summarizeFile(result.File))
	}
	part, body, err := c.saveBody(target)
	if err != nil {
		return err
	}
	if err := c.confirmOpen(open); err != nil {
		return err
	}
	c.acknowledgeBody(part, body)
	return nil
}

// confirmOpen runs after a part was saved. If the upload was aborted meanwhile, it deletes that
// part, which the abort may have missed.
func (c *call) confirmOpen(open upload) error {
	current, err := c.findOpenUpload()
	if errors.Is(err, errNoSuchUpload) && !current.isCommitted() {
		c.deleteUploadData(open)
	}
	return err
}

func (c *call) abortUpload() error {
	for {
		open, err := c.findOpenUpload()
		if err != nil {
			return err
		}
		err = c.Volume.Delete(c.ctx, volume.DeleteRequest{
			Path: open.Path, Precondition: core.Precondition{Ref: open.Ref},
		})
		if errors.Is(err, core.ErrPrecondition) || errors.Is(err, core.ErrNotFound) {
			continue // Another request changed the state.
		}
		if err == nil {
			c.deleteUploadData(open)
			c.writer.WriteHeader(http.StatusNoContent)
		}
		return err
	}
}

// deleteUploadData continues if the client disconnects. Files that it fails to delete expire.
func (c *call) deleteUploadData(finished upload) {
	if err := uploads.DeleteData(context.WithoutCancel(c.ctx), c.Volume, finished.getDataPrefix()); err != nil {
		c.Logger.Warn("parts of a finished multipart upload remain until they expire",
			"path", c.path, "upload_id", finished.getID(), "error", err)
	}
}

// SweepUploads runs uploads.Layout.Sweep for the multipart uploads.
func SweepUploads(ctx context.Context, config Config) error {
	current := newUploadLayout(namespace.PartPrefix, dataPrefixEnd, formatDataPrefix)
	format2 := newUploadLayout(format2DataPrefix, "/", formatFormat2DataPrefix)
	return errors.Join(current.Sweep(ctx, config.Volume), format2.Sweep(ctx, config.Volume))
}

func newUploadLayout(root core.Path, delimiter string, formatPrefix func(marker core.Path) core.Path) uploads.Layout {
	return uploads.Layout{
		MarkerListing: core.ListRequest{Prefix: uploadMarkerPrefix},
		DataListing:   core.ListRequest{Prefix: root, Delimiter: delimiter},
		ParsePath:     func(marker core.Path) (core.Path, bool) { return formatPrefix(marker), true },
		// The marker must go too. Without its data it would tell a retry that the object was linked.
		IsAbandoned: func(marker core.File) bool {
			return upload{marker}.isCommitted() && time.Since(marker.Modified.Time()).Abs() >= interruptedCompletionAge
		},
	}
}
