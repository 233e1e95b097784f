package s3

import (
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

// minSkippedBodySize is the size from which a duplicate is linked by its declared hash. Skipping a
// body closes an HTTP/1.1 connection, which a small body does not justify.
const minSkippedBodySize = 64 << 10

func (c *call) putObject() (err error) {
	target := volume.Target{Path: c.path, Precondition: parsePrecondition(c.request.Header)}
	if target.Attributes, err = parseAttributes(c.request.Header); err != nil {
		return err
	}
	if c.request.Header[copySourceHeader] != nil {
		return c.copyObject(target)
	}
	file, body, err := c.saveBody(target, "")
	if err != nil {
		return err
	}
	c.acknowledgeBody(file, body)
	return nil
}

// saveBody saves the request body at target, or links stored content that has its declared SHA-256. sourcePrefix is
// that of volume.PutRequest.
func (c *call) saveBody(target volume.Target, sourcePrefix core.Path) (core.File, *payload, error) {
	if err := api.CheckBodyLength(c.request); err != nil {
		return core.File{}, nil, err
	}
	body, err := c.openChecksummedPayload(api.WrapBody(c.writer, c.request))
	if err != nil {
		return core.File{}, nil, err
	}
	target.Idempotency = c.getIdempotency(target.Path, body.size)
	hasher := volume.NewMD5Hasher(c.ctx)
	defer hasher.Release()
	request := volume.PutRequest{
		Target: target, Body: body, Size: body.size, Fingerprint: body.fingerprint, SourcePrefix: sourcePrefix,
		MaySkipBody: c.maySkipBody(body), GetMD5: hasher.GetMD5, MD5Writer: body.attachMD5Hasher(hasher),
	}
	if request.MaySkipBody { // There is no trailer, and nothing is saved unless the checksums are right.
		body.storeChecksums(&request.Attributes)
	} else if len(body.checksums) > 0 {
		request.AmendAttributes = body.storeChecksums
	}
	if slices.ContainsFunc(body.checksums, func(declared checksum) bool { return declared.hash != nil }) {
		request.VerifyStored = func(copier volume.ContentCopier) bool { return c.checksums.verifyStored(body, copier) }
	}
	result, err := c.session.Put(c.ctx, request)
	if wasRead := body.err != nil; err == nil && wasRead && request.MaySkipBody && !body.fingerprint.IsZero() {
		c.checksums.addVerified(body)
	}
	if access.UploadNeedsIdempotentResult(err) {
		result, err = c.session.GetIdempotentResult(c.ctx, target, err)
	}
	if errors.Is(err, core.ErrHashMismatch) && c.request.Header.Get(sha256Algorithm.metadataKey) != "" {
		err = badDigest.errorf("%v", err)
	}
	return result.File, body, err
}

func (c *call) maySkipBody(body *payload) bool {
	// A presigned URL does not delegate the link grant.
	if !c.session.HasGrant(auth.Link, c.path) || c.hasUnsignedHash || body.size < minSkippedBodySize {
		return false
	}
	// A client that computes a trailer fails unless it has sent the whole body, and Content-MD5
	// must be verified because it becomes the ETag.
	return body.chunks == nil && c.request.Header["Content-Md5"] == nil && !hashesWhileSending(c.request.UserAgent())
}

// hashesWhileSending reports whether a client compares the ETag with the MD5 of the bytes that it has
// sent, and so would report a skipped body as corrupt. s3cmd does, and sends no User-Agent.
func hashesWhileSending(userAgent string) bool {
	return userAgent == "" ||
		strings.Contains(userAgent, "aws-sdk-java") || strings.Contains(userAgent, "aws-sdk-dotnet")
}

// acknowledgeBody responds to a successful saveBody, and discards the body if it was skipped.
// Errors are ignored: the file is saved, and a client may disconnect once it has the response.
func (c *call) acknowledgeBody(file core.File, body *payload) {
	header := c.writer.Header()
	for _, declared := range body.checksums {
		header.Set(declared.algorithm.metadataKey, encodeChecksum(declared.expected))
	}
	header["Etag"] = []string{formatETag(file)}
	if wasRead := body.err != nil; wasRead || c.request.ProtoMajor > 1 {
		return // HTTP/2 cancels the rest of a body without closing the connection.
	}
	// A client that waits for "100 Continue" needs the response now, and net/http then closes the connection. One that
	// did not wait is still sending (journal/s3-body-skipping.md).
	header.Set("Content-Length", "0")
	c.writer.WriteHeader(http.StatusOK)
	if c.request.Header["Expect"] != nil {
		controller := http.NewResponseController(c.writer)
		_ = controller.EnableFullDuplex()
		_ = controller.Flush()
	}
	_, _ = io.Copy(io.Discard, body.source)
}
