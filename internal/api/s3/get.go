package s3

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

// treeContentType marks a directory tree in the response to HeadObject.
const treeContentType = "application/vnd.dedupvol.tree"

var getObjectParameters = []string{
	"partNumber", "response-cache-control", "response-content-disposition", "response-content-encoding",
	"response-content-language", "response-content-type", "response-expires",
}

// getObject serves GetObject and HeadObject.
func (c *call) getObject() error {
	if number := c.query.Get("partNumber"); number != "" && number != "1" {
		return invalidPartNumber.errorf("partNumber is %.20q, but every stored object has one part", number)
	}
	source := &objectSource{call: c, isPartRequest: c.query.Get("partNumber") != "" && c.request.Header["Range"] == nil}
	err := api.ServeFile(c.writer, c.request, source, c.path, source.amendHeader)
	// A response to HEAD has no error code, so it need not distinguish a missing bucket.
	if errors.Is(err, core.ErrNotFound) && c.request.Method == http.MethodGet {
		return cmp.Or(c.checkBucketExists(), err)
	}
	return err
}

// objectSource is an access.FileSource that translates a request to the terms of api.ServeFile once its
// file is known, so that no condition costs a second lookup of the path.
type objectSource struct {
	*call
	isPartRequest bool
	// md5, if nonzero, is returned in md5Key.
	md5 core.MD5
}

func (s *objectSource) Stat(ctx context.Context, path core.Path) (core.File, error) {
	file, err := s.session.Stat(ctx, path)
	if err != nil {
		return file, err
	}
	if s.translateRequest(file); file.Tree != nil { // Clients ask before a delete, and only GetObject can explain a refusal.
		file.Size, file.Tree, file.Attributes.ContentType = file.GetTotalSize(), nil, treeContentType
		return file, nil
	}
	file, s.md5, err = s.resolveMD5(file)
	s.translateRequest(file) // The path may have changed.
	return file, err
}

func (s *objectSource) Get(
	ctx context.Context, path core.Path, selectRange volume.RangeSelector,
) (core.File, io.ReadCloser, error) {
	return s.session.Get(ctx, path, func(file core.File) (volume.Range, error) {
		s.translateRequest(file)
		return selectRange(file)
	})
}

func (s *objectSource) translateRequest(file core.File) {
	replaceETags(s.request.Header, file)
	switch {
	case s.isPartRequest && file.Size > 0:
		// Clients that download by part take the size of the object from Content-Range.
		s.request.Header.Set("Range", "bytes=0-")
	case s.isPartRequest:
		s.request.Header.Del("Range") // No range of an empty file is satisfiable.
	}
}

func (s *objectSource) amendHeader(header http.Header, file core.File) {
	header["Etag"][0] = formatETag(file)
	for key, value := range file.Attributes.Metadata {
		switch {
		case strings.HasPrefix(key, "x-amz-meta-"):
			// botocore takes the letter case of a metadata name from the response.
			header.Del(key)
			header[key] = []string{value}
		case strings.HasPrefix(key, "x-amz-checksum-"):
			// Clients compare a checksum with the bytes received, so part of a file or a 304 must have none.
			isWhole := header.Get("Content-Length") == strconv.FormatInt(file.Size, 10)
			if s.isChecksumRequested() && isWhole && api.CheckReadConditions(s.request.Header, &file) == nil {
				header.Set(checksumTypeHeader, getChecksumType(value))
			} else {
				header.Del(key)
			}
		}
	}
	if !s.md5.IsZero() {
		header[md5Key] = []string{encodeChecksum(s.md5[:])}
	}
	for parameter, values := range s.query {
		if name, ok := strings.CutPrefix(parameter, "response-"); ok {
			header.Set(name, values[0])
		}
	}
}

func (c *call) isChecksumRequested() bool {
	return strings.EqualFold(c.request.Header.Get(checksumModeHeader), "ENABLED")
}

// getObjectTagging reports that an object has no tags. awscli asks before a multipart copy.
func (c *call) getObjectTagging() error {
	if _, err := c.session.Stat(c.ctx, c.path); err != nil {
		return err
	}
	return c.writeResult("Tagging", struct{ TagSet struct{} }{})
}
