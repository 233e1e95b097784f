package s3

import (
	"cmp"
	"strconv"
	"strings"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

var listUploadsParameters = []string{
	"prefix", "delimiter", "encoding-type", "max-uploads", "key-marker", "upload-id-marker",
}

type partEntry struct {
	PartNumber int
	Size       int64
	fileSummary
}

type listPartsResult struct {
	uploadName
	StorageClass                                     string
	ChecksumAlgorithm, ChecksumType                  string `xml:",omitempty"`
	PartNumberMarker, NextPartNumberMarker, MaxParts int
	IsTruncated                                      bool
	Parts                                            []partEntry `xml:"Part"`
}

func (c *call) listParts() error {
	open, err := c.findOpenUpload()
	if err != nil {
		return err
	}
	result := listPartsResult{
		uploadName:        uploadName{echoName(c.bucket), echoName(c.key), open.getID()},
		StorageClass:      storageClass,
		ChecksumAlgorithm: open.Attributes.Metadata[uploadAlgorithmKey],
		ChecksumType:      open.Attributes.Metadata[uploadChecksumTypeKey],
	}
	if result.MaxParts, err = c.parseCount("max-parts", core.MaxListLimit, core.MaxListLimit); err != nil {
		return err
	}
	if result.PartNumberMarker, err = c.parseCount("part-number-marker", 0, maxPartNumber); err != nil {
		return err
	}
	prefix := open.getPartPrefix()
	listing, err := c.listOnePage(core.ListRequest{
		Prefix: prefix, After: open.getPartPath(result.PartNumberMarker), Limit: result.MaxParts,
	})
	if err != nil {
		return err
	}
	for _, part := range listing.Files {
		number, _ := strconv.Atoi(string(part.Path[len(prefix):])) // written by getPartPath
		result.Parts = append(result.Parts, partEntry{number, volume.ResolvePart(part).Size, summarizeFile(part)})
		result.NextPartNumberMarker = number
	}
	result.IsTruncated = listing.Next != ""
	return c.writeResult("ListPartsResult", result)
}

type uploadEntry struct {
	Key                     xmlText
	UploadID                string `xml:"UploadId"`
	Initiated, StorageClass string
}

type listUploadsResult struct {
	Bucket, KeyMarker, NextKeyMarker xmlText
	UploadIDMarker                   string `xml:"UploadIdMarker"`
	NextUploadIDMarker               string `xml:"NextUploadIdMarker"`
	MaxUploads                       int
	listPage
	Uploads []uploadEntry `xml:"Upload"`
}

func (c *call) listUploads() error {
	request, page, err := c.parseListRequest("max-uploads")
	if err != nil {
		return err
	}
	// Either could match within the separator and upload ID that follow a key.
	if request.Delimiter != "" && request.Delimiter != "/" ||
		strings.Contains(string(request.Prefix), uploadIDSeparator) {
		return notImplemented.errorf(`listing uploads with a delimiter other than "/", or with U+0001 in the prefix, is not implemented`)
	}
	request.Prefix = uploadMarkerPrefix + request.Prefix
	keyMarker, idMarker := c.query.Get("key-marker"), c.query.Get("upload-id-marker")
	if keyMarker != "" {
		// "~" sorts after every ID.
		request.After = formatMarkerPath(c.path+core.Path(keyMarker), cmp.Or(idMarker, "~"))
	}
	result := listUploadsResult{
		Bucket: echoName(c.bucket), KeyMarker: page.encodeKey(keyMarker), UploadIDMarker: idMarker,
		MaxUploads: request.Limit, listPage: page,
	}
	// Completed uploads are omitted, so one page of the response may take several of the volume.
	for hasMore := true; hasMore && request.Limit > 0; hasMore = result.IsTruncated {
		listing, err := c.session.List(c.ctx, request)
		if err != nil {
			return err
		}
		listing.Files = c.selectUnfinished(listing.Files)
		if listing.Prefixes, err = c.selectUnfinishedPrefixes(listing.Prefixes); err != nil {
			return err
		}
		result.addMarkers(listing, uploadMarkerPrefix+c.path)
		request.After, request.Limit = listing.Next, result.MaxUploads-len(result.Uploads)-len(result.CommonPrefixes)
	}
	return c.writeResult("ListMultipartUploadsResult", result)
}

// selectUnfinishedPrefixes omits the prefixes under which selectUnfinished leaves no marker.
func (c *call) selectUnfinishedPrefixes(prefixes []core.Path) (selected []core.Path, _ error) {
	for _, prefix := range prefixes {
		for request := (core.ListRequest{Prefix: prefix, Limit: 1}); ; {
			listing, err := c.session.List(c.ctx, request)
			if err != nil {
				return nil, err
			}
			hasUnfinished := len(c.selectUnfinished(listing.Files)) > 0
			if hasUnfinished {
				selected = append(selected, prefix)
			}
			request.Limit = min(4*request.Limit, core.MaxListLimit)
			if request.After = listing.Next; hasUnfinished || listing.Next == "" {
				break
			}
		}
	}
	return selected, nil
}

// selectUnfinished omits the markers of uploads whose objects are known to be linked. It decides no commit.
func (c *call) selectUnfinished(markers []core.File) []core.File {
	var queries []volume.Refusal
	for _, marker := range markers {
		if current := (upload{marker}); current.isCommitted() {
			queries = append(queries, volume.Refusal{Target: current.buildObjectTarget(), Err: errUndecided})
		}
	}
	outcomes, unfinished := c.session.GetIdempotentResults(c.ctx, queries), markers[:0]
	for _, marker := range markers {
		isLinked := upload{marker}.isCompleted()
		if (upload{marker}).isCommitted() {
			isLinked, outcomes = outcomes[0].Err == nil, outcomes[1:]
		}
		if !isLinked {
			unfinished = append(unfinished, marker)
		}
	}
	return unfinished
}

// addMarkers appends a page of markers, whose keys start after bucketPrefix.
func (r *listUploadsResult) addMarkers(listing core.Listing, bucketPrefix core.Path) {
	splitPath := func(path core.Path) (key xmlText, uploadID string) {
		name := strings.TrimPrefix(string(path), string(bucketPrefix))
		if name == "" || strings.HasSuffix(name, "/") {
			return r.encodeKey(name), ""
		}
		idOffset := len(name) - uploadIDLength
		return r.encodeKey(name[:idOffset-len(uploadIDSeparator)]), name[idOffset:]
	}
	for _, prefix := range listing.Prefixes {
		key, _ := splitPath(prefix)
		r.CommonPrefixes = append(r.CommonPrefixes, commonPrefix{key})
	}
	for _, marker := range listing.Files {
		key, id := splitPath(marker.Path)
		r.Uploads = append(r.Uploads, uploadEntry{
			Key: key, UploadID: id, Initiated: formatTime(upload{marker}.getCreationTime()), StorageClass: storageClass,
		})
	}
	r.IsTruncated = listing.Next != ""
	r.NextKeyMarker, r.NextUploadIDMarker = splitPath(listing.Next)
}
