package api

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

// errNotModified ends a read whose response is 304.
var errNotModified = errors.New("not modified")

// FormatETag returns the entity tag of some content: its quoted SHA-256.
func FormatETag(fingerprint core.Fingerprint) string { return `"` + fingerprint.String() + `"` }

// ParsePrecondition decodes If-Match and If-None-Match. Quotes are optional. A tag that is not a
// SHA-256, an empty one included, matches no file.
func ParsePrecondition(header http.Header) core.Precondition {
	return ParseConditions(header["If-Match"], header["If-None-Match"])
}

// ParseConditions is ParsePrecondition for the values of the two headers.
func ParseConditions(ifMatch, ifNoneMatch []string) core.Precondition {
	var precondition core.Precondition
	precondition.Match, precondition.MustExist = parseETags(ifMatch, false)
	precondition.NoneMatch, precondition.MustNotExist = parseETags(ifNoneMatch, true)
	return precondition
}

func parseETags(values []string, acceptsWeak bool) (fingerprints []core.Fingerprint, isWildcard bool) {
	for _, value := range values {
		for tag := range strings.SplitSeq(value, ",") {
			tag = strings.TrimSpace(tag)
			if tag == "*" {
				return nil, true
			}
			if acceptsWeak {
				tag = strings.TrimPrefix(tag, "W/")
			}
			// One zero fingerprint, which no file has, keeps a list of foreign tags from being empty.
			if fingerprint, err := core.ParseFingerprint(strings.Trim(tag, `"`)); err == nil || fingerprints == nil {
				fingerprints = append(fingerprints, fingerprint)
			}
		}
	}
	return fingerprints, false
}

// CheckReadConditions evaluates the conditional headers of a read in the order of RFC 9110, 13.2.2.
func CheckReadConditions(header http.Header, file *core.File) error {
	parsed := ParsePrecondition(header)
	match := core.Precondition{MustExist: parsed.MustExist, Match: parsed.Match}
	if err := match.Check(file); err != nil {
		return err
	}
	if date, ok := parseDateCondition(header, "If-Unmodified-Since", "If-Match"); ok && isModifiedSince(file, date) {
		return fmt.Errorf("%w: path was modified at %s",
			core.ErrPrecondition, file.GetLastWrite().Time().Format(http.TimeFormat))
	}
	if parsed.Check(file) != nil {
		return errNotModified
	}
	if date, ok := parseDateCondition(header, "If-Modified-Since", "If-None-Match"); ok && !isModifiedSince(file, date) {
		return errNotModified
	}
	return nil
}

// isModifiedSince counts a restore from a backup as a write, unless date is the file's own Last-Modified. A later date
// may be that of a version which the restore has replaced.
func isModifiedSince(file *core.File, date time.Time) bool {
	return file.Modified.Time().Unix() != date.Unix() && file.GetLastWrite().Time().Unix() > date.Unix()
}

// parseDateCondition returns the date in the header name, unless the header overridingName is present.
func parseDateCondition(header http.Header, name, overridingName string) (time.Time, bool) {
	if header[name] == nil || header[overridingName] != nil {
		return time.Time{}, false
	}
	date, err := http.ParseTime(header.Get(name))
	return date, err == nil
}
