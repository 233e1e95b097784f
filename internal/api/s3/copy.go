package s3

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

const (
	copySourceHeader = "X-Amz-Copy-Source"
	// nullVersion is the version ID of every object in a bucket without versioning.
	nullVersion = "null"
)

type fileSummary struct {
	ETag         string
	LastModified string
	Checksums    []namedElement
}

func summarizeFile(file core.File) fileSummary {
	return fileSummary{
		ETag: formatETag(file), LastModified: formatTime(file.Modified), Checksums: listChecksums(file.Attributes),
	}
}

// parseCopySource returns the source path, if the token may read it.
func (c *call) parseCopySource() (core.Path, error) {
	escaped, version, hasVersion := strings.Cut(c.request.Header.Get(copySourceHeader), "?versionId=")
	if hasVersion && version != nullVersion {
		return "", notImplemented.errorf("versionId in %s is not implemented", copySourceHeader)
	}
	text, err := url.PathUnescape(escaped)
	text = strings.TrimPrefix(text, "/")
	if bucket, key, _ := strings.Cut(text, "/"); err != nil || bucket == "" || key == "" {
		return "", invalidArgument.errorf("%s %.80q is not a percent-encoded BUCKET/KEY", copySourceHeader, escaped)
	}
	source, err := parsePath(text)
	if err != nil {
		return "", err
	}
	return source, c.session.Authorize(auth.Read, source)
}

// checkCopyConditions evaluates the x-amz-copy-source-if-* headers.
func (c *call) checkCopyConditions(source core.File) error {
	conditions := http.Header{}
	for name, values := range c.request.Header {
		if condition, ok := strings.CutPrefix(name, copySourceHeader+"-"); ok {
			conditions[condition] = slices.Clone(values)
		}
	}
	replaceETags(conditions, source)
	if err := api.CheckReadConditions(conditions, &source); err != nil {
		return fmt.Errorf("%w for the copy source: %s", core.ErrPrecondition, err.Error())
	}
	return nil
}

// copyObject links the content of the source at requested.Path.
func (c *call) copyObject(requested volume.Target) error {
	api.RecordOperation(c.writer, "copy_object")
	source, err := c.parseCopySource()
	if err != nil {
		return err
	}
	directive := c.request.Header.Get("X-Amz-Metadata-Directive")
	switch {
	case directive != "" && directive != "COPY" && directive != "REPLACE":
		return invalidArgument.errorf("X-Amz-Metadata-Directive %.40q is neither COPY nor REPLACE", directive)
	case source == c.path && directive != "REPLACE":
		return invalidRequest.errorf("a copy of an object to itself requires X-Amz-Metadata-Directive: REPLACE")
	}
	requested.Idempotency = c.getIdempotency(requested.Path, 0)
	result, err := c.session.Copy(c.ctx, source, func(file core.File) (volume.Target, error) {
		target := requested
		target.Attributes = core.Attributes{
			ContentType: file.Attributes.ContentType, Metadata: file.Attributes.Metadata,
		}
		if directive == "REPLACE" {
			target.Attributes = replaceMetadata(file.Attributes, requested.Attributes)
		}
		return target, c.checkCopyConditions(file)
	})
	if access.CopyNeedsIdempotentResult(err) {
		result, err = c.session.GetIdempotentResult(c.ctx, requested, err)
	}
	if err != nil {
		return err
	}
	return c.writeResult("CopyObjectResult", summarizeFile(result.File))
}

// replaceMetadata returns requested plus the ETag and checksums of source, which describe the content.
func replaceMetadata(source, requested core.Attributes) core.Attributes {
	replaced := cloneAttributes(requested)
	for key, value := range source.Metadata {
		if key == core.ETagKey || strings.HasPrefix(key, "x-amz-checksum-") {
			setMetadata(&replaced, key, value)
		}
	}
	return replaced
}

// copyPart saves the source, or a range of it, as a part. algorithm may be nil.
func (c *call) copyPart(target volume.Target, algorithm *checksumAlgorithm) (volume.SaveResult, error) {
	source, err := c.parseCopySource()
	if err != nil {
		return volume.SaveResult{}, err
	}
	rangeText := c.request.Header.Get(copySourceHeader + "-Range")
	if rangeText == "" && algorithm == nil {
		return c.session.Copy(c.ctx, source, func(file core.File) (volume.Target, error) {
			return target, c.checkCopyConditions(file)
		})
	}
	var selected volume.Range
	_, body, err := c.session.Get(c.ctx, source, func(file core.File) (_ volume.Range, err error) {
		if selected, err = parseCopyRange(rangeText, file.Size); err != nil {
			return selected, err
		}
		return selected, c.checkCopyConditions(file)
	})
	if err != nil {
		return volume.SaveResult{}, err
	}
	defer body.Close()
	request := volume.PutRequest{Target: target, Body: body, Size: selected.Length}
	if algorithm != nil {
		partHash := algorithm.newHash()
		request.Body = io.TeeReader(body, partHash)
		request.AmendAttributes = func(attributes *core.Attributes) {
			setMetadata(attributes, algorithm.metadataKey, encodeChecksum(partHash.Sum(nil)))
		}
	}
	hasher := request.AttachMD5Hasher(c.ctx)
	defer hasher.Release()
	return c.session.Put(c.ctx, request)
}

// parseCopyRange is stricter than a Range header: text is empty, or names both ends within size.
func parseCopyRange(text string, size int64) (volume.Range, error) {
	selected, isPartial, _ := api.ParseRange(text, size)
	if text != "" && (!isPartial ||
		text != fmt.Sprintf("bytes=%d-%d", selected.Offset, selected.Offset+selected.Length-1)) {
		return selected, fmt.Errorf("%w: %s-Range %.80q is not bytes=FIRST-LAST within the source of %d bytes",
			core.ErrInvalid, copySourceHeader, text, size)
	}
	return selected, nil
}
