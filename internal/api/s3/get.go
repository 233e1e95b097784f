package s3

import (
	"cmp"
	"errors"
	"net/http"
	"strings"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/core"
)

var getObjectParameters = []string{
	"partNumber", "response-cache-control", "response-content-disposition", "response-content-encoding",
	"response-content-language", "response-content-type", "response-expires",
}

// getObject serves GetObject and HeadObject.
func (c *call) getObject() error {
	if number := c.query.Get("partNumber"); number != "" && number != "1" {
		return invalidPartNumber.errorf("partNumber is %.20q, but every stored object has one part", number)
	}
	if err := c.resolveETags(); err != nil {
		return err
	}
	computed, err := c.resolveMissingMD5()
	if err != nil {
		return err
	}
	err = api.ServeFile(c.writer, c.request, c.Volume, c.path, func(header http.Header, file core.File) {
		c.amendObjectHeader(header, file)
		if file.Fingerprint == computed.fingerprint {
			header[md5Key] = []string{computed.value}
		}
	})
	// A response to HEAD has no error code, so it need not distinguish a missing bucket.
	if errors.Is(err, core.ErrNotFound) && c.request.Method == http.MethodGet {
		return cmp.Or(c.checkBucketExists(), err)
	}
	return err
}

func (c *call) amendObjectHeader(header http.Header, file core.File) {
	for key, value := range file.Attributes.Metadata {
		switch {
		case key == etagKey:
			header.Set("Etag", formatETag(file))
		case strings.HasPrefix(key, "x-amz-meta-"):
			// botocore takes the letter case of a metadata name from the response.
			header.Del(key)
			header[key] = []string{value}
		case strings.HasPrefix(key, "x-amz-checksum-"):
			// Clients compare a checksum with the bytes received, so a 206 or a 304 must have none.
			isRequested := strings.EqualFold(c.request.Header.Get(checksumModeHeader), "ENABLED")
			if isRequested && header["Content-Range"] == nil && api.CheckReadConditions(c.request.Header, &file) == nil {
				header.Set(checksumTypeHeader, getChecksumType(value))
			} else {
				header.Del(key)
			}
		}
	}
	for parameter, values := range c.query {
		if name, ok := strings.CutPrefix(parameter, "response-"); ok {
			header.Set(name, values[0])
		}
	}
}

// getObjectTagging reports that an object has no tags. awscli asks before a multipart copy.
func (c *call) getObjectTagging() error {
	if _, err := c.Volume.Stat(c.ctx, c.path); err != nil {
		return err
	}
	return c.writeResult("Tagging", struct{ TagSet struct{} }{})
}
