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
	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/uploads"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

// A multipart upload consists of these hidden files, all of which expire:
//
//	upload/BUCKET/KEY \x01 ID                        the marker: empty, with the object's attributes and the state
//	parts/BUCKET/KEY \x01 ID \xfe part/NUMBER        a part
//	parts/BUCKET/KEY \x01 ID \xfe source/SHA256      an earlier object, of which some parts are ranges
//	parts/BUCKET/KEY \x01 ID \xfe whole/LIST_HASH    the concatenation of a list of parts
//
// An upload from disk format 2 has all but the marker under "data/ID/", where no quota counts them.
//
// A marker is open, committed or completed (see commit.go), and an abort deletes an open one. Every change of
// state is conditional on the marker's File.Ref, so of a concurrent completion and abort exactly one succeeds.
const (
	uploadMarkerPrefix = statePrefix + "upload/"
	format2DataPrefix  = statePrefix + "data/"
	// dataPrefixEnd is not valid UTF-8, so no key contains it.
	dataPrefixEnd = "\xfe"
	// uploadIDSeparator is the lowest byte of any path, so that markers sort by key and then by ID.
	uploadIDSeparator = namespace.UploadIDSeparator
	// An upload ID is a creation time of 12 hexadecimal digits, then 32 random ones.
	uploadIDLength = 44

	uploadLifetime = 7 * 24 * time.Hour
	maxPartNumber  = 10000
	minPartSize    = 5 << 20
	// maxConditionsSize fits in the room that maxMetadataSize leaves in a marker.
	maxConditionsSize = 400
)

// The metadata keys of a marker that are not attributes of the object.
const (
	uploadStatePrefix     = "upload-"
	uploadAlgorithmKey    = uploadStatePrefix + "checksum-algorithm"
	uploadChecksumTypeKey = uploadStatePrefix + "checksum-type"
	// uploadLayoutKey is absent in disk format 2.
	uploadLayoutKey = uploadStatePrefix + "layout"
	// uploadConditionPrefix is followed by the lower-case name of a condition of CreateMultipartUpload.
	uploadConditionPrefix = uploadStatePrefix + "condition-"
	// An open upload has neither the hash of a part list nor a commit ID.
	uploadListHashKey = uploadStatePrefix + "list-hash"
	uploadCommitIDKey = uploadStatePrefix + "commit-id"
	// uploadCombinedKey is the checksum of a commit's parts. An immutable object may have kept another one.
	uploadCombinedKey = uploadStatePrefix + "combined"
	// A commit of disk format 4 also has the size of its parts, and the result of hashDeclaredChecksums.
	uploadSizeKey     = uploadStatePrefix + "size"
	uploadDeclaredKey = uploadStatePrefix + "declared"
	// A completed upload has the values for its response.
	uploadCompletedKey = uploadStatePrefix + "completed"
	uploadETagKey      = uploadStatePrefix + "etag"
	uploadChecksumKey  = uploadStatePrefix + "checksum"
)

var errNoSuchUpload = noSuchUpload.errorf("uploadId names no open upload of this key: it was completed, " +
	"was aborted or has expired")

// upload is one version of the marker of a multipart upload.
type upload struct{ core.File }

func (u upload) getID() string       { return string(u.Path[len(u.Path)-uploadIDLength:]) }
func (u upload) getCommitID() string { return u.Attributes.Metadata[uploadCommitIDKey] }
func (u upload) isCompleted() bool   { return u.Attributes.Metadata[uploadCompletedKey] != "" }

func (u upload) isCommitted() bool {
	return u.Attributes.Metadata[uploadListHashKey] != "" && !u.isCompleted()
}

func (u upload) getCreationTime() core.Timestamp {
	milliseconds, _ := strconv.ParseInt(u.getID()[:12], 16, 64) // written by createUpload
	return core.Timestamp(milliseconds)
}

// mergeConditions returns the conditions in the header of a completion, each by default that of the creation.
func (u upload) mergeConditions(header http.Header) http.Header {
	conditions := http.Header{}
	for _, name := range writeConditionHeaders {
		if stored, isStored := u.Attributes.Metadata[uploadConditionPrefix+strings.ToLower(name)]; header[name] != nil {
			conditions[name] = header[name]
		} else if isStored {
			conditions.Set(name, stored)
		}
	}
	return conditions
}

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

func (u upload) getSourcePrefix() core.Path { return u.getDataPrefix() + "source/" }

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

// parseMarkerPath returns the marker of the upload that the request names. Its path includes the authorized
// path of the object, so an upload ID gives no access by itself.
func (c *call) parseMarkerPath() (core.Path, error) {
	id := c.query.Get("uploadId")
	if len(id) != uploadIDLength || strings.Trim(id, "0123456789abcdef") != "" {
		return "", errNoSuchUpload
	}
	return formatMarkerPath(c.path, id), nil
}

func (c *call) findUpload() (upload, error) {
	path, err := c.parseMarkerPath()
	if err != nil {
		return upload{}, err
	}
	return readMarker(c.ctx, c.session, path)
}

// findOpenUpload returns errNoSuchUpload only for an upload that can never be open again.
func (c *call) findOpenUpload() (upload, error) {
	found, err := c.findUpload()
	for err == nil && found.isCommitted() {
		found, err = revokeInterruptedCommit(c.ctx, c.session, found)
	}
	if err == nil && found.isCompleted() {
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
	if err := c.storeConditions(&attributes); err != nil {
		return err
	}
	setMetadata(&attributes, uploadLayoutKey, "3")
	id := fmt.Sprintf("%012x%x", c.readClusterTime().UnixMilli(), core.NewID[[16]byte]())
	target := volume.Target{Path: formatMarkerPath(c.path, id), Attributes: attributes, Lifetime: uploadLifetime}
	if _, err := access.SaveMarker(c.ctx, c.session, target); err != nil {
		return err
	}
	return c.writeResult("InitiateMultipartUploadResult", uploadName{echoName(c.bucket), echoName(c.key), id})
}

// storeConditions keeps the conditions of the request for the completion, with which s3cmd and minio-go do not send
// them. It also evaluates them, to spare the client a useless upload.
func (c *call) storeConditions(attributes *core.Attributes) error {
	size := 0
	for _, name := range writeConditionHeaders {
		if values := c.request.Header[name]; values != nil {
			value := strings.Join(values, ",")
			setMetadata(attributes, uploadConditionPrefix+strings.ToLower(name), value)
			size += len(name) + len(value)
		}
	}
	if size == 0 {
		return nil
	}
	if size > maxConditionsSize {
		return invalidArgument.errorf("If-Match and If-None-Match have %d bytes, the limit is %d", size, maxConditionsSize)
	}
	return c.session.CheckPrecondition(c.ctx, c.path, parsePrecondition(c.request.Header))
}

type uploadName struct {
	Bucket, Key xmlText `xml:",omitempty"`
	UploadID    string  `xml:"UploadId"`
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
		api.RecordOperation(c.writer, "upload_part_copy")
		target.Idempotency = c.getIdempotency(target.Path, core.UnknownSize)
		return c.writeSlowResult("CopyPartResult", func() (any, error) {
			result, err := c.copyPart(target, open.getAlgorithm())
			if access.CopyNeedsIdempotentResult(err) {
				result, err = c.session.GetIdempotentResult(c.ctx, target, err)
			}
			if err != nil {
				return nil, err
			}
			return summarizeFile(result.File), c.confirmOpen(open)
		})
	}
	part, body, err := c.saveBody(target, open.getSourcePrefix())
	if err != nil {
		return err
	}
	if err := c.confirmOpen(open); err != nil {
		return err
	}
	c.acknowledgeBody(part, body)
	return nil
}

// confirmOpen runs after a part was saved. If the upload was aborted or completed meanwhile, it deletes that
// part, which the other request may have missed.
func (c *call) confirmOpen(open upload) error {
	_, err := c.findOpenUpload()
	if errors.Is(err, errNoSuchUpload) {
		c.deleteUploadData(open)
	}
	return err
}

func (c *call) abortUpload() error {
	path, err := c.parseMarkerPath()
	if err != nil {
		return err
	}
	for {
		current, err := readMarker(c.ctx, c.session, path)
		for err == nil && current.isCommitted() {
			current, err = revokeCommit(c.ctx, c.session, current)
		}
		deletion := volume.DeleteRequest{Path: path, Idempotency: c.getIdempotency(path, 0)}
		switch {
		case errors.Is(err, errNoSuchUpload), err == nil && current.isCompleted():
			err = c.getIdempotentDeletionResult(deletion, errNoSuchUpload)
			if current.isCompleted() {
				c.deleteUploadData(current)
			}
		case err == nil:
			deletion.Precondition.ReadRef = current.Ref
			if err = c.session.Delete(c.ctx, deletion); err == nil {
				c.deleteUploadData(current)
			}
		}
		switch {
		case errors.Is(err, core.ErrConflict):
			continue // Another request changed the state.
		case errors.Is(err, core.ErrPrecondition): // the result of another attempt's getIdempotentDeletionResult
			return errNoSuchUpload
		case err == nil:
			c.writer.WriteHeader(http.StatusNoContent)
		}
		return err
	}
}

// deleteUploadData continues if the client disconnects. Files that it fails to delete expire.
func (c *call) deleteUploadData(finished upload) {
	if err := uploads.DeleteData(context.WithoutCancel(c.ctx), c.session, finished.getDataPrefix()); err != nil {
		c.logger.Warn("parts of a finished multipart upload remain until they expire",
			"path", c.path, "upload_id", finished.getID(), "error", err)
	}
}

// SweepUploads runs uploads.Layout.Sweep for the multipart uploads.
func SweepUploads(ctx context.Context, config Config) error {
	current := newUploadLayout(namespace.PartPrefix, dataPrefixEnd, formatDataPrefix)
	format2 := newUploadLayout(format2DataPrefix, "/", formatFormat2DataPrefix)
	current.IsFinished = func(marker core.File) bool {
		if !(upload{marker}).isCommitted() {
			return upload{marker}.isCompleted()
		}
		next, err := revokeInterruptedCommit(ctx, config.Volume, upload{marker})
		return err == nil && next.isCompleted() // The next sweep tries again.
	}
	format2.IsFinished = current.IsFinished
	return errors.Join(current.Sweep(ctx, config.Volume), format2.Sweep(ctx, config.Volume))
}

func newUploadLayout(root core.Path, delimiter string, formatPrefix func(marker core.Path) core.Path) uploads.Layout {
	return uploads.Layout{
		MarkerListing: core.ListRequest{Prefix: uploadMarkerPrefix},
		DataListing:   core.ListRequest{Prefix: root, Delimiter: delimiter},
		ParsePath:     func(marker core.Path) (core.Path, bool) { return formatPrefix(marker), true },
	}
}
