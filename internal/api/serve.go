package api

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

// ServeFile answers a GET or HEAD of path, with conditional headers and ranges. If it returns an
// error, nothing was sent and the caller responds. A failure in the body aborts the connection.
//
// Every Attributes.Metadata entry becomes a header. Then amendHeader, if not nil, may change the
// headers; it sees Content-Range if the response is partial.
func ServeFile(
	w http.ResponseWriter, r *http.Request, source access.FileSource, path core.Path, amendHeader func(http.Header, core.File),
) error {
	return serveRead(w, r, source, path, &fileRead{header: r.Header}, amendHeader)
}

// ServeEncodedFile is ServeFile, except that a client which asks for zstd frames gets content as it is stored.
func ServeEncodedFile(
	w http.ResponseWriter, r *http.Request, source access.FileSource, path core.Path, amendHeader func(http.Header, core.File),
) error {
	w.Header().Set("Vary", "Accept-Encoding, "+wire.AcceptFramesHeader)
	return serveRead(w, r, source, path, &fileRead{header: r.Header, acceptsZstd: AcceptsZstd(r.Header)}, amendHeader)
}

func serveRead(
	w http.ResponseWriter, r *http.Request, source access.FileSource, path core.Path,
	read *fileRead, amendHeader func(http.Header, core.File),
) error {
	body, err := read.openBody(r, source, path)
	if body != nil {
		defer body.Close()
	}
	header, status := w.Header(), http.StatusOK
	switch {
	case errors.Is(err, errNotModified):
		status = http.StatusNotModified
	case errors.Is(err, access.ErrRangeNotSatisfiable):
		header.Set("Content-Range", fmt.Sprintf("bytes */%d", read.file.Size))
		return err
	case err != nil:
		return err
	case read.isPartial:
		status = http.StatusPartialContent
		last := read.selected.Offset + read.selected.Length - 1
		header.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", read.selected.Offset, last, read.file.Size))
	}
	read.setHeaders(header)
	setEncodingHeaders(header, body)
	if amendHeader != nil {
		amendHeader(header, read.file)
	}
	w.WriteHeader(status)
	if body == nil {
		return nil
	}
	if count, err := writeBody(w, body); err != nil {
		RecordError(w, fmt.Errorf("response aborted after %d bytes: %w", count, err))
		panic(http.ErrAbortHandler)
	}
	return nil
}

// fileRead holds the version of a file that a request resolved to, and the bytes that it selected.
type fileRead struct {
	header      http.Header
	file        core.File
	selected    volume.Range
	isPartial   bool
	acceptsZstd bool
}

// openBody returns a nil reader for HEAD.
func (f *fileRead) openBody(r *http.Request, source access.FileSource, path core.Path) (io.ReadCloser, error) {
	if r.Method == http.MethodHead {
		file, err := source.Stat(r.Context(), path)
		if err == nil {
			_, err = f.selectRange(file)
		}
		return nil, err
	}
	_, body, err := source.Get(r.Context(), path, f.selectRange)
	return body, err
}

func (f *fileRead) selectRange(file core.File) (volume.Range, error) {
	f.file = file
	if file.Tree != nil { // Get has refused it already, but Stat has not.
		return volume.Range{}, fmt.Errorf("%w: path %q %w", core.ErrInvalid, file.Path, volume.ErrIsTree)
	}
	err := CheckReadConditions(f.header, &f.file)
	if err != nil {
		return volume.Range{}, err
	}
	requested := f.header.Get("Range")
	// A date in If-Range never matches: a path can change twice in one second.
	if validator := f.header.Get("If-Range"); validator != "" && validator != FormatETag(file.Fingerprint) {
		requested = ""
	}
	f.selected, f.isPartial, err = ParseRange(requested, file.Size)
	isEncodedByClient := file.Attributes.Metadata["content-encoding"] != ""
	f.selected.AcceptsZstd = f.acceptsZstd && !f.isPartial && !isEncodedByClient
	f.selected.YieldsBlocks = f.selected.AcceptsZstd && file.Size >= wire.MinBlocksSize && acceptsBlocks(f.header)
	return f.selected, err
}

// fileHeaderNames are in canonical form and in the order of the values in setHeaders.
var fileHeaderNames = [...]string{
	"Content-Type", "Content-Length", "Etag", "X-Checksum-Sha256", "Last-Modified", "Accept-Ranges",
	"Content-Security-Policy", "X-Content-Type-Options",
}

func (f *fileRead) setHeaders(header http.Header) {
	for name, value := range f.file.Attributes.Metadata {
		header.Set(name, value)
	}
	etag := FormatETag(f.file.Fingerprint)
	values := [len(fileHeaderNames)]string{ // One allocation holds all values.
		cmp.Or(f.file.Attributes.ContentType, core.DefaultContentType),
		strconv.FormatInt(f.selected.Length, 10),
		etag,
		etag[1 : len(etag)-1],
		f.file.Modified.Time().Format(http.TimeFormat),
		"bytes",
		"sandbox", // Stored HTML and SVG get an opaque origin and run no script.
		"nosniff",
	}
	for index, name := range fileHeaderNames {
		header[name] = values[index : index+1 : index+1]
	}
}
