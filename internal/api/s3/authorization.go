package s3

import (
	"cmp"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

const (
	signatureAlgorithm = "AWS4-HMAC-SHA256"
	scopeSuffix        = "/s3/aws4_request"
	timestampLayout    = "20060102T150405Z"
	amzHeaderPrefix    = "X-Amz-"
	payloadHashHeader  = "X-Amz-Content-Sha256"

	maxClockSkew         = 15 * time.Minute
	maxPresignedLifetime = 7 * 24 * time.Hour
)

// authorization holds the Signature Version 4 fields of a request, before verification.
type authorization struct {
	accessKey string
	// scope is "DATE/REGION/s3/aws4_request". Every region is accepted.
	scope         string
	timestamp     string
	signedHeaders string
	payloadHash   string
	signature     string
	// signedAt is zero for a presigned URL, whose time of signing is not that of the request.
	signedAt time.Time
}

// parseAuthorization reads the Authorization header or the parameters of a presigned URL, and
// checks that they are valid at the time now.
func parseAuthorization(header http.Header, query url.Values, now time.Time) (authorization, error) {
	scheme, fields, _ := strings.Cut(header.Get("Authorization"), " ")
	switch {
	case scheme == signatureAlgorithm:
		return parseHeaderAuthorization(header, fields, now)
	case scheme == "" && query.Get("X-Amz-Algorithm") == signatureAlgorithm:
		return parseQueryAuthorization(query, now)
	case scheme != "" || query.Has("X-Amz-Algorithm") || query.Has("AWSAccessKeyId"):
		return authorization{},
			invalidRequest.errorf("the authorization mechanism is not supported: use %s (Signature Version 4)",
				signatureAlgorithm)
	}
	return authorization{}, accessDenied.errorf("the request is not signed")
}

func parseHeaderAuthorization(header http.Header, fields string, now time.Time) (authorization, error) {
	parsed := authorization{timestamp: header.Get("X-Amz-Date"), payloadHash: header.Get(payloadHashHeader)}
	for field := range strings.SplitSeq(fields, ",") {
		switch name, value, _ := strings.Cut(strings.TrimSpace(field), "="); name {
		case "Credential":
			parsed.accessKey, parsed.scope, _ = strings.Cut(value, "/")
		case "SignedHeaders":
			parsed.signedHeaders = value
		case "Signature":
			parsed.signature = value
		}
	}
	if parsed.timestamp == "" {
		if date, err := http.ParseTime(header.Get("Date")); err == nil {
			parsed.timestamp = date.Format(timestampLayout)
		}
	}
	signed, err := parsed.validateFields()
	parsed.signedAt = signed
	switch {
	case err != nil:
	case parsed.payloadHash == "":
		err = invalidRequest.errorf("the header %s is missing", payloadHashHeader)
	case now.Sub(signed).Abs() > maxClockSkew:
		err = requestTimeTooSkewed.errorf("request time %s differs from server time %s by more than %s",
			parsed.timestamp, now.UTC().Format(timestampLayout), maxClockSkew)
	}
	return parsed, err
}

func parseQueryAuthorization(query url.Values, now time.Time) (authorization, error) {
	parsed := authorization{
		timestamp:     query.Get("X-Amz-Date"),
		signedHeaders: query.Get("X-Amz-SignedHeaders"),
		payloadHash:   cmp.Or(query.Get(payloadHashHeader), unsignedPayload),
		signature:     query.Get("X-Amz-Signature"),
	}
	parsed.accessKey, parsed.scope, _ = strings.Cut(query.Get("X-Amz-Credential"), "/")
	signed, err := parsed.validateFields()
	if err != nil {
		return parsed, err
	}
	seconds, err := strconv.ParseUint(query.Get("X-Amz-Expires"), 10, 32)
	switch lifetime := time.Duration(seconds) * time.Second; {
	case err != nil || lifetime > maxPresignedLifetime:
		err = accessDenied.errorf("X-Amz-Expires %.20q is not between 0 and %.0f",
			query.Get("X-Amz-Expires"), maxPresignedLifetime.Seconds())
	case now.After(signed.Add(lifetime)):
		err = accessDenied.errorf("the presigned URL expired at %s", signed.Add(lifetime).Format(timestampLayout))
	case signed.Sub(now) > maxClockSkew:
		err = accessDenied.errorf("the presigned URL is not valid before %s", parsed.timestamp)
	}
	return parsed, err
}

// validateFields checks the syntax of the fields and returns the time of signing.
func (a *authorization) validateFields() (time.Time, error) {
	signed, err := time.Parse(timestampLayout, a.timestamp)
	date, _, _ := strings.Cut(a.scope, "/")
	switch {
	case err != nil:
		err = accessDenied.errorf("X-Amz-Date %.40q does not have the format %s", a.timestamp, timestampLayout)
	case date != a.timestamp[:8] || !strings.HasSuffix(a.scope, scopeSuffix) || strings.Count(a.scope, "/") != 3 ||
		len(a.scope) > 128:
		err = authorizationMalformed.errorf("credential scope %.80q is not %s/REGION%s",
			a.scope, a.timestamp[:8], scopeSuffix)
	case !a.isHeaderSigned("host"):
		err = authorizationMalformed.errorf("the signed headers %.200q do not include host", a.signedHeaders)
	}
	return signed, err
}

func (a *authorization) isHeaderSigned(name string) bool {
	for signedName := range strings.SplitSeq(a.signedHeaders, ";") {
		if len(signedName) == len(name) && strings.EqualFold(signedName, name) {
			return true
		}
	}
	return false
}
