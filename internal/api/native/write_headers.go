package native

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

const maxKeyLength = 128

// serveWrite answers a PUT or a DELETE.
func (h handler) serveWrite(w http.ResponseWriter, r *http.Request, path string) error {
	if r.URL.RawQuery != "" || r.URL.ForceQuery {
		// Ignoring the query would overwrite or delete the path before the question mark.
		return fmt.Errorf("%w: %s takes no query; encode \"?\" in a path as %%3F", core.ErrInvalid, r.Method)
	}
	request, err := parseWriteRequest(w, r, path)
	if err != nil {
		return err
	}
	api.RecordOperation(w, request.Kind)
	write := h.prepareWrite(&request)
	switch err := h.applyWrite(r.Context(), &request, &write); {
	case err != nil:
		return err
	case request.Kind == wire.Delete:
		w.WriteHeader(http.StatusNoContent)
	default:
		writeSaved(w, &write.SaveResult)
	}
	return nil
}

func writeSaved(w http.ResponseWriter, result *volume.SaveResult) {
	saved := newSaveBody(result)
	w.Header().Set("Etag", `"`+saved.SHA256+`"`)
	api.WriteJSON(w, http.StatusCreated, saved)
}

func parseWriteRequest(w http.ResponseWriter, r *http.Request, path string) (request writeRequest, err error) {
	request.Operation, request.precondition = wire.Operation{Kind: wire.Delete, Path: path}, api.ParsePrecondition(r.Header)
	if request.idempotency, err = parseIdempotency(r.Header); err == nil && r.Method == http.MethodPut {
		err = request.parsePut(w, r)
	}
	return request, err
}

// parsePut decodes the three forms of PUT: an upload, a digest-only save and a copy.
func (request *writeRequest) parsePut(w http.ResponseWriter, r *http.Request) (err error) {
	request.SHA256 = r.Header.Get(wire.ChecksumHeader)
	request.ContentType = r.Header.Get("Content-Type")
	request.Metadata = wire.ExtractMetadata(r.Header)
	request.restored = restoredAttributes{r.Header.Get(wire.ModifiedHeader), r.Header.Get(wire.StoredHeadersHeader)}
	if text := r.Header.Get(wire.SizeHeader); text != "" {
		size, err := strconv.ParseInt(text, 10, 64)
		if err != nil {
			return fmt.Errorf("%w: %s %.40q is not an integer", core.ErrInvalid, wire.SizeHeader, text)
		}
		request.Size = &size
	}
	// A malformed or empty form header is refused: as an upload, the request would save an empty file.
	deploy := r.Header.Get(wire.DeployHeader)
	isLink, isCopy := strings.EqualFold(deploy, "true"), r.Header[wire.CopySourceHeader] != nil
	switch {
	case r.Header[wire.DeployHeader] != nil && !isLink && !strings.EqualFold(deploy, "false"):
		return fmt.Errorf("%w: %s %.40q is neither true nor false", core.ErrInvalid, wire.DeployHeader, deploy)
	case r.Header[wire.ChecksumHeader] != nil && request.SHA256 == "":
		return fmt.Errorf("%w: %s is empty", core.ErrInvalid, wire.ChecksumHeader)
	case r.Header["Content-Range"] != nil:
		return fmt.Errorf("%w: PUT saves a whole file and takes no Content-Range", core.ErrInvalid)
	case (isLink || isCopy) && r.ContentLength != 0:
		return fmt.Errorf("%w: a PUT with %s or %s takes no body",
			core.ErrInvalid, wire.DeployHeader, wire.CopySourceHeader)
	case isCopy && (isLink || request.SHA256 != ""):
		return fmt.Errorf("%w: %s excludes %s and %s",
			core.ErrInvalid, wire.CopySourceHeader, wire.DeployHeader, wire.ChecksumHeader)
	case isLink:
		request.Kind = wire.Link
		if request.proof, err = base64.StdEncoding.DecodeString(r.Header.Get(wire.ProofHeader)); err != nil {
			return fmt.Errorf("%w: %s: %w", core.ErrInvalid, wire.ProofHeader, err)
		}
	case isCopy:
		request.Kind = wire.Copy
		if request.Source, err = url.PathUnescape(r.Header.Get(wire.CopySourceHeader)); err != nil {
			return fmt.Errorf("%w: %s: %w", core.ErrInvalidPath, wire.CopySourceHeader, err)
		}
	case request.Size != nil && r.ContentLength >= 0 && *request.Size != r.ContentLength:
		return fmt.Errorf("%w: %s is %d, Content-Length is %d",
			core.ErrSizeMismatch, wire.SizeHeader, *request.Size, r.ContentLength)
	default:
		request.Kind, request.body = wire.Put, api.WrapBody(w, r)
		request.expectsContinue = strings.EqualFold(r.Header.Get("Expect"), "100-continue")
		if r.Trailer != nil || declaresHashTrailer(r) || r.Header[wire.PrefixChecksumHeader] != nil {
			request.trailed = r
		}
		if r.ContentLength >= 0 {
			request.Size = &r.ContentLength
		}
		return api.CheckBodyLength(r)
	}
	return nil
}

// parseIdempotency requires the expiry with the key: an expiry that each node chose on arrival
// would let an attempt that was delayed in a paused node outlive the recorded result.
func parseIdempotency(header http.Header) (volume.Idempotency, error) {
	key, expiresText := header.Get(wire.KeyHeader), header.Get(wire.KeyExpiresHeader)
	if key == "" && expiresText == "" {
		return volume.Idempotency{}, nil
	}
	if key == "" || len(key) > maxKeyLength {
		return volume.Idempotency{}, fmt.Errorf("%w: %s has %d bytes, expected 1 to %d",
			core.ErrInvalid, wire.KeyHeader, len(key), maxKeyLength)
	}
	seconds, err := strconv.ParseUint(expiresText, 10, 36)
	if err != nil {
		return volume.Idempotency{}, fmt.Errorf("%w: %s %.40q is not a Unix time in seconds",
			core.ErrInvalid, wire.KeyExpiresHeader, expiresText)
	}
	return volume.Idempotency{Key: key, Expires: core.NewTimestamp(time.Unix(int64(seconds), 0))}, nil
}
