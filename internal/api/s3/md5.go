package s3

import (
	"crypto/md5"
	"encoding/base64"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/core"
)

// md5Key is where rclone looks, in the response to HeadObject, if an ETag is no MD5. It counts a
// file without either as equal to any file of its size (journal/s3-etag.md).
const md5Key = "x-amz-meta-md5chksum"

// resolveMD5 returns the file that HeadObject describes, and the MD5 for md5Key or zero.
func (c *call) resolveMD5(file core.File) (core.File, core.MD5, error) {
	// rclone prefers md5Key to the ETag, so a stored one is corrected: a client may have copied it
	// from other content with the rest of the metadata. A value that is no MD5 is the user's own.
	stored, isStored := file.Attributes.Metadata[md5Key]
	isNeeded := len(file.GetETag()) != 2*md5.Size
	if isStored {
		isNeeded = len(stored) == base64.StdEncoding.EncodedLen(md5.Size)
	}
	// A client that asks for S3's own checksums, as awscli does before a download, has no use for it.
	if !isNeeded || c.isChecksumRequested() || api.CheckReadConditions(c.request.Header, &file) != nil {
		return file, core.MD5{}, nil
	}
	// The wait is silent. nginx takes an interim response to HEAD for the final one, and gives that to another client.
	return c.session.ResolveMD5(c.ctx, file)
}
