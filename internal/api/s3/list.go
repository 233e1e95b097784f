package s3

import (
	"cmp"
	"encoding/base64"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

const storageClass = "STANDARD"

var listObjectsParameters = []string{
	"prefix", "delimiter", "encoding-type", "max-keys", "marker",
	"list-type", "continuation-token", "start-after", "fetch-owner", "metadata",
}

// listPage holds the response elements that listings of objects and of uploads share.
type listPage struct {
	Prefix         xmlText
	Delimiter      xmlText `xml:",omitempty"`
	EncodingType   string  `xml:",omitempty"`
	IsTruncated    bool
	CommonPrefixes []commonPrefix
}

type commonPrefix struct{ Prefix xmlText }

type objectEntry struct {
	Key                              xmlText
	LastModified, ETag, StorageClass string
	Size                             int64
	UserMetadata                     *listedMetadata
}

// listedMetadata is MinIO's extension for "metadata=true", by which "mc mirror -a" compares attributes.
type listedMetadata struct{ Entries []namedElement }

// elementNamePattern matches the header names that are also names of XML elements.
var elementNamePattern = regexp.MustCompile(`^[a-z][a-z0-9._-]*$`)

// listMetadata uses MinIO's letter case: canonical for user metadata, and lower for content headers.
func listMetadata(attributes core.Attributes) *listedMetadata {
	entries := []namedElement{newElement("content-type", cmp.Or(attributes.ContentType, core.DefaultContentType))}
	for _, key := range slices.Sorted(maps.Keys(attributes.Metadata)) {
		switch name := http.CanonicalHeaderKey(key); {
		case !elementNamePattern.MatchString(key):
		case strings.HasPrefix(name, userMetadataPrefix):
			entries = append(entries, newElement(name, attributes.Metadata[key]))
		case slices.Contains(storedHeaders, name):
			entries = append(entries, newElement(key, attributes.Metadata[key]))
		}
	}
	return &listedMetadata{entries}
}

type listObjectsResult struct {
	Name    xmlText
	MaxKeys int
	listPage
	// Version 1.
	Marker     *xmlText
	NextMarker xmlText `xml:",omitempty"`
	// Version 2.
	KeyCount              *int
	StartAfter            xmlText `xml:",omitempty"`
	ContinuationToken     []string
	NextContinuationToken string `xml:",omitempty"`

	Contents []objectEntry
}

func (p *listPage) encodeKey(key string) xmlText {
	if p.EncodingType == "" {
		return xmlText(key)
	}
	return xmlText(appendEscaped(make([]byte, 0, 256), key, true))
}

// parseCount returns a non-negative query parameter, reduced to at most limit.
func (c *call) parseCount(name string, defaultValue, limit int) (int, error) {
	text := c.query.Get(name)
	if text == "" {
		return defaultValue, nil
	}
	count, err := strconv.Atoi(text)
	if err != nil || count < 0 {
		return 0, invalidArgument.errorf("%s %.40q is not a non-negative integer", name, text)
	}
	return min(count, limit), nil
}

// parseListRequest validates and authorizes the parameters that listings share.
func (c *call) parseListRequest(limitName string) (request core.ListRequest, page listPage, err error) {
	if page.EncodingType = c.query.Get("encoding-type"); page.EncodingType != "" && page.EncodingType != "url" {
		return request, page, invalidArgument.errorf("encoding-type %.40q is not url", page.EncodingType)
	}
	request.Delimiter = c.query.Get("delimiter")
	if _, err = core.ParsePrefix(request.Delimiter); err != nil {
		return request, page, invalidArgument.errorf("delimiter: %v", err)
	}
	if request.Prefix, err = core.ParsePrefix(string(c.path) + c.query.Get("prefix")); err != nil {
		return request, page, invalidArgument.errorf("prefix: %v", err)
	}
	if request.Limit, err = c.parseCount(limitName, core.MaxListLimit, core.MaxListLimit); err != nil {
		return request, page, err
	}
	page.Prefix, page.Delimiter = page.encodeKey(c.query.Get("prefix")), page.encodeKey(request.Delimiter)
	return request, page, c.session.Authorize(auth.Read, request.Prefix)
}

// listOnePage differs from Volume.List in that a request.Limit of zero selects nothing.
func (c *call) listOnePage(request core.ListRequest) (core.Listing, error) {
	if request.Limit == 0 {
		return core.Listing{}, nil
	}
	return c.session.List(c.ctx, request)
}

// listObjects serves ListObjects and ListObjectsV2.
func (c *call) listObjects() error {
	request, page, err := c.parseListRequest("max-keys")
	if err != nil {
		return err
	}
	isVersion2 := c.query.Get("list-type") == "2"
	if request.After, err = c.parseListStart(isVersion2); err != nil {
		return err
	}
	listing, err := c.listOnePage(request)
	keyCount := len(listing.Files) + len(listing.Prefixes)
	if err == nil && keyCount == 0 {
		err = c.checkBucketExists()
	}
	if err != nil {
		return err
	}
	getKey := func(path core.Path) string { return strings.TrimPrefix(string(path), string(c.path)) }
	page.IsTruncated = listing.Next != ""
	result := listObjectsResult{Name: echoName(c.bucket), MaxKeys: request.Limit, listPage: page}
	for _, prefix := range listing.Prefixes {
		result.CommonPrefixes = append(result.CommonPrefixes, commonPrefix{page.encodeKey(getKey(prefix))})
	}
	for _, file := range listing.Files {
		entry := objectEntry{
			Key: page.encodeKey(getKey(file.Path)), LastModified: formatTime(file.Modified),
			ETag: formatETag(file), StorageClass: storageClass, Size: file.GetTotalSize(),
		}
		if c.query.Get("metadata") == "true" {
			entry.UserMetadata = listMetadata(file.Attributes)
		}
		result.Contents = append(result.Contents, entry)
	}
	if isVersion2 {
		result.KeyCount, result.StartAfter = &keyCount, page.encodeKey(c.query.Get("start-after"))
		result.ContinuationToken = c.query["continuation-token"]
		result.NextContinuationToken = base64.RawURLEncoding.EncodeToString([]byte(getKey(listing.Next)))
	} else {
		result.Marker = new(page.encodeKey(c.query.Get("marker")))
		result.NextMarker = page.encodeKey(getKey(listing.Next))
	}
	return c.writeResult("ListBucketResult", result)
}

// parseListStart returns the path after which a listing of objects starts. That excludes the directory marker
// "BUCKET/", which no key names.
func (c *call) parseListStart(isVersion2 bool) (core.Path, error) {
	key := c.query.Get("marker")
	if token := c.query.Get("continuation-token"); isVersion2 && token != "" {
		decoded, err := base64.RawURLEncoding.DecodeString(token)
		if err != nil {
			return "", invalidArgument.errorf("continuation-token %.80q was not returned by a listing", token)
		}
		key = string(decoded)
	} else if isVersion2 {
		key = c.query.Get("start-after")
	}
	return c.path + core.Path(key), nil
}
