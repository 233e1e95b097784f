package oci

import (
	"cmp"
	"errors"
	"net/http"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/registry"
)

// codesByClass translates api.ErrorClass.Code for errors that carry no registry.ProtocolError.
var codesByClass = map[string]string{
	"content_missing": "BLOB_UNKNOWN",
	"forbidden":       "DENIED",
	"hash_mismatch":   "DIGEST_INVALID",
	"immutable":       "DENIED",
	"incomplete_body": "SIZE_INVALID",
	"overloaded":      "TOOMANYREQUESTS",
	"quota_exceeded":  "DENIED",
	"size_mismatch":   "SIZE_INVALID",
	"too_large":       "SIZE_INVALID",
	"unauthenticated": "UNAUTHORIZED",
}

func writeError(w http.ResponseWriter, err error) {
	class := api.PrepareError(w, err)
	code := cmp.Or(codesByClass[class.Code], "UNSUPPORTED")
	if cause, ok := errors.AsType[*registry.ProtocolError](err); ok {
		code = cause.Code
	}
	if class.Status >= http.StatusInternalServerError && class.Code != "quota_exceeded" {
		code = "UNAVAILABLE"
	}
	if class.Status == http.StatusUnauthorized {
		w.Header().Set("WWW-Authenticate", `Basic realm="dedupvol"`)
	}
	body := map[string]string{"code": code, "message": err.Error()}
	// Each of these codes stands for several classes that clients distinguish.
	if code == "UNAVAILABLE" || code == "DENIED" || class.Status == http.StatusPreconditionFailed {
		body["detail"] = class.Code
	}
	api.WriteJSON(w, class.Status, map[string]any{"errors": []any{body}})
}
