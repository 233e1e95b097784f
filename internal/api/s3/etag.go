package s3

import (
	"crypto/md5"
	"net/http"
	"strings"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/core"
)

// These headers hold entity tags.
var (
	writeConditionHeaders = []string{"If-Match", "If-None-Match"}
	conditionHeaders      = []string{"If-Match", "If-None-Match", "If-Range"}
)

func formatETag(file core.File) string { return `"` + file.GetETag() + `"` }

// normalizeETags substitutes the fingerprint of file for the other ETags of its content in text.
// All name the same bytes, so the result is valid even if the path changes afterwards.
func normalizeETags(text string, file core.File) string {
	fingerprint := file.Fingerprint.String()
	text = strings.ReplaceAll(text, fingerprint+core.FingerprintETagSuffix, fingerprint)
	return strings.ReplaceAll(text, file.GetETag(), fingerprint)
}

// hasETag reports whether the quoted etag names the content of file.
func hasETag(file core.File, etag string) bool {
	return normalizeETags(etag, file) == api.FormatETag(file.Fingerprint)
}

// replaceETags applies normalizeETags to the conditional headers.
func replaceETags(header http.Header, file core.File) {
	for _, name := range conditionHeaders {
		for index, value := range header[name] {
			header[name][index] = normalizeETags(value, file)
		}
	}
}

// parsePrecondition decodes the conditions of a write, which the namespace evaluates. As in S3, a failed If-Match on
// an absent key is NoSuchKey.
func parsePrecondition(header http.Header) core.Precondition {
	precondition := api.ParsePrecondition(header)
	precondition.ReportsAbsence = true
	for _, name := range writeConditionHeaders {
		fingerprints, etags, weakPrefix := &precondition.Match, &precondition.MatchETags, ""
		if name == "If-None-Match" {
			fingerprints, etags, weakPrefix = &precondition.NoneMatch, &precondition.NoneMatchETags, "W/"
		}
		if *fingerprints == nil { // The header is absent, or a wildcard.
			continue
		}
		for tag := range strings.SplitSeq(strings.Join(header[name], ","), ",") {
			tag = strings.Trim(strings.TrimPrefix(strings.TrimSpace(tag), weakPrefix), `"`)
			text, hasSuffix := strings.CutSuffix(tag, core.FingerprintETagSuffix)
			if fingerprint, err := core.ParseFingerprint(text); err == nil && hasSuffix {
				*fingerprints = append(*fingerprints, fingerprint)
			} else if err != nil && len(tag) >= 2*md5.Size {
				*etags = append(*etags, tag)
			}
		}
	}
	return precondition
}
