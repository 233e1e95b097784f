package native

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/core"
)

type fileBody struct {
	Path          core.Path         `json:"path"`
	Size          int64             `json:"size"`
	SHA256        string            `json:"sha256"`
	Modified      time.Time         `json:"modified"`
	ContentType   string            `json:"content_type,omitempty"`
	Metadata      map[string]string `json:"metadata,omitempty"`
	Headers       map[string]string `json:"headers,omitempty"`
	Created       time.Time         `json:"created,omitzero"`
	Latin1Headers []string          `json:"latin1_headers,omitempty"`
	Tree          *wire.TreeCounts  `json:"tree,omitempty"`
}

func newFileBody(file core.File) fileBody {
	body := fileBody{
		Path: file.Path, Size: file.GetTotalSize(), SHA256: file.Fingerprint.String(), Modified: file.Modified.Time(),
		ContentType: decodeHeaderValue(file.Attributes.ContentType), Metadata: extractUserMetadata(file.Attributes),
		Headers: extractStoredHeaders(file.Attributes), Latin1Headers: listLatin1Headers(file.Attributes),
	}
	if file.Created > core.NeverCreated {
		body.Created = file.Created.Time()
	}
	if file.Tree != nil {
		body.Tree = &wire.TreeCounts{EntryCount: file.Tree.EntryCount, FileCount: file.Tree.FileCount}
	}
	return body
}

func setDescription(header http.Header, file core.File) {
	description, _ := json.Marshal(newFileBody(file)) // never fails for this type
	header.Set(wire.FileDescriptionHeader, base64.StdEncoding.EncodeToString(description))
}

func (h handler) serveFile(w http.ResponseWriter, r *http.Request, text string) error {
	path, err := core.ParsePath(text)
	if err != nil {
		return err
	}
	return api.ServeEncodedFile(w, r, h.session, path, func(header http.Header, file core.File) {
		if r.Header.Get(wire.DescribeFileHeader) == "true" {
			setDescription(header, file)
		}
	})
}

func (h handler) serveListing(w http.ResponseWriter, r *http.Request) error {
	api.RecordOperation(w, "list")
	request, err := parseListRequest(r.URL.RawQuery)
	if err != nil {
		return err
	}
	listing, err := h.session.List(r.Context(), request)
	if err != nil {
		return err
	}
	response := startJSONObject(w)
	response.writeArray("files", len(listing.Files), func(index int) any { return newFileBody(listing.Files[index]) })
	response.writeArray("prefixes", len(listing.Prefixes), func(index int) any { return listing.Prefixes[index] })
	response.writeField("next", listing.Next)
	response.finishObject()
	return nil
}

func parseListRequest(rawQuery string) (request core.ListRequest, err error) {
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return request, fmt.Errorf("%w: query: %w", core.ErrInvalid, err)
	}
	for _, name := range []string{"prefix", "delimiter", "after"} {
		if _, err := core.ParsePrefix(query.Get(name)); err != nil {
			return request, fmt.Errorf("parameter %s: %w", name, err)
		}
	}
	request = core.ListRequest{
		Prefix: core.Path(query.Get("prefix")), Delimiter: query.Get("delimiter"), After: core.Path(query.Get("after")),
	}
	if text := query.Get("limit"); text != "" {
		limit, err := strconv.Atoi(text)
		if err != nil || limit < 1 {
			return request, fmt.Errorf("%w: limit %.40q is not a positive integer", core.ErrInvalid, text)
		}
		request.Limit = min(limit, core.MaxListLimit)
	}
	return request, nil
}
