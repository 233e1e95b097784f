package s3

import (
	"net/http"
	"slices"
	"strings"

	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

// resourceLevel is the kind of resource that a URL names.
type resourceLevel int

const (
	serviceLevel resourceLevel = iota
	bucketLevel
	objectLevel
)

// operation is one action of the S3 API.
type operation struct {
	level  resourceLevel
	method string
	// subresource, if not empty, is the query parameter that selects the operation.
	subresource string
	name        string
	grant       auth.Grant
	serve       func(*call) error
	// parameters lists the other query parameters that the operation accepts.
	parameters []string
}

// operations is searched in order, so an entry with a subresource precedes the one without.
var operations = []operation{
	{objectLevel, http.MethodPut, "uploadId", "upload_part", auth.Write, (*call).uploadPart, []string{"partNumber"}},
	{objectLevel, http.MethodPut, "", "put_object", auth.Write, (*call).putObject, nil},
	{
		objectLevel, http.MethodGet, "uploadId", "list_parts", auth.Write, (*call).listParts,
		[]string{"max-parts", "part-number-marker"},
	},
	{objectLevel, http.MethodGet, "tagging", "get_object_tagging", auth.Read, (*call).getObjectTagging, nil},
	{objectLevel, http.MethodGet, "", "get_object", auth.Read, (*call).getObject, getObjectParameters},
	{objectLevel, http.MethodHead, "", "head_object", auth.Read, (*call).getObject, getObjectParameters},
	{objectLevel, http.MethodDelete, "uploadId", "abort_multipart_upload", auth.Write, (*call).abortUpload, nil},
	{objectLevel, http.MethodDelete, "", "delete_object", auth.Delete, (*call).deleteObject, nil},
	{objectLevel, http.MethodPost, "uploads", "create_multipart_upload", auth.Write, (*call).createUpload, nil},
	{objectLevel, http.MethodPost, "uploadId", "complete_multipart_upload", auth.Write, (*call).completeUpload, nil},
	{bucketLevel, http.MethodGet, "location", "get_bucket_location", 0, (*call).getBucketLocation, nil},
	{bucketLevel, http.MethodGet, "versioning", "get_bucket_versioning", 0, (*call).getBucketVersioning, nil},
	{
		bucketLevel, http.MethodGet, "uploads", "list_multipart_uploads", auth.Read, (*call).listUploads,
		listUploadsParameters,
	},
	{bucketLevel, http.MethodGet, "", "list_objects", auth.Read, (*call).listObjects, listObjectsParameters},
	{bucketLevel, http.MethodHead, "", "head_bucket", 0, (*call).checkBucketExists, nil},
	{bucketLevel, http.MethodPut, "", "create_bucket", auth.Write, (*call).createBucket, nil},
	{bucketLevel, http.MethodDelete, "", "delete_bucket", auth.Delete, (*call).deleteBucket, nil},
	{bucketLevel, http.MethodPost, "delete", "delete_objects", auth.Delete, (*call).deleteObjects, nil},
	{
		serviceLevel, http.MethodGet, "", "list_buckets", auth.Read, (*call).listBuckets,
		[]string{"prefix", "max-buckets", "continuation-token"},
	},
}

// unsupportedHeaderPrefixes start the names of headers that would be unsafe to ignore.
var unsupportedHeaderPrefixes = []string{
	"X-Amz-Server-Side-Encryption", "X-Amz-Copy-Source-Server-Side-Encryption", "X-Amz-Object-Lock-",
	"X-Amz-Grant-", "X-Amz-Website-Redirect-Location", "X-Amz-Write-Offset-Bytes", "X-Amz-If-Match-",
}

func (c *call) selectOperation() (*operation, error) {
	level := serviceLevel
	if c.key != "" {
		level = objectLevel
	} else if c.bucket != "" {
		level = bucketLevel
	}
	for index := range operations {
		candidate := &operations[index]
		if candidate.level == level && candidate.method == c.request.Method &&
			(candidate.subresource == "" || c.query.Has(candidate.subresource)) {
			return candidate, c.checkSupported(candidate)
		}
	}
	return nil, notImplemented.errorf("%.20s of this resource is not implemented", c.request.Method)
}

// checkSupported refuses unknown parameters, so that "PUT ?acl" cannot overwrite an object.
func (c *call) checkSupported(selected *operation) error {
	for name, values := range c.query {
		isIgnored := strings.HasPrefix(name, "x-") || name == "versionId" && values[0] == nullVersion
		if !isIgnored && name != selected.subresource && !slices.Contains(selected.parameters, name) {
			return notImplemented.errorf("%s with the query parameter %.80q is not implemented", selected.method, name)
		}
	}
	for name, values := range c.request.Header {
		if strings.HasPrefix(name, amzHeaderPrefix) && !isHeaderSupported(name, values[0]) {
			return notImplemented.errorf("the feature that the header %.80s requests is not implemented", name)
		}
	}
	return nil
}

func isHeaderSupported(name, value string) bool {
	switch name {
	case "X-Amz-Acl":
		return value == "" || value == "private" || value == "bucket-owner-full-control"
	case "X-Amz-Tagging":
		return value == ""
	case "X-Amz-Bucket-Object-Lock-Enabled":
		return strings.EqualFold(value, "false")
	}
	return !slices.ContainsFunc(unsupportedHeaderPrefixes, func(prefix string) bool {
		return strings.HasPrefix(name, prefix)
	})
}
