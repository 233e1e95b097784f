package s3

import (
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/access"
)

// errorCode is an S3 error code and its HTTP status.
type errorCode struct {
	status int
	name   string
}

var (
	accessDenied           = errorCode{http.StatusForbidden, "AccessDenied"}
	authorizationMalformed = errorCode{http.StatusBadRequest, "AuthorizationHeaderMalformed"}
	badDigest              = errorCode{http.StatusBadRequest, "BadDigest"}
	bucketNotEmpty         = errorCode{http.StatusConflict, "BucketNotEmpty"}
	contentHashMismatch    = errorCode{http.StatusBadRequest, "XAmzContentSHA256Mismatch"}
	entityTooLarge         = errorCode{http.StatusBadRequest, "EntityTooLarge"}
	entityTooSmall         = errorCode{http.StatusBadRequest, "EntityTooSmall"}
	incompleteBody         = errorCode{http.StatusBadRequest, "IncompleteBody"}
	insufficientStorage    = errorCode{http.StatusInsufficientStorage, "InsufficientStorage"}
	internalError          = errorCode{http.StatusInternalServerError, "InternalError"}
	invalidArgument        = errorCode{http.StatusBadRequest, "InvalidArgument"}
	invalidBucketName      = errorCode{http.StatusBadRequest, "InvalidBucketName"}
	invalidDigest          = errorCode{http.StatusBadRequest, "InvalidDigest"}
	invalidPart            = errorCode{http.StatusBadRequest, "InvalidPart"}
	invalidPartNumber      = errorCode{http.StatusRequestedRangeNotSatisfiable, "InvalidPartNumber"}
	invalidPartOrder       = errorCode{http.StatusBadRequest, "InvalidPartOrder"}
	invalidRequest         = errorCode{http.StatusBadRequest, "InvalidRequest"}
	keyTooLong             = errorCode{http.StatusBadRequest, "KeyTooLongError"}
	malformedXML           = errorCode{http.StatusBadRequest, "MalformedXML"}
	messageTooLong         = errorCode{http.StatusBadRequest, "MaxMessageLengthExceeded"}
	metadataTooLarge       = errorCode{http.StatusBadRequest, "MetadataTooLarge"}
	noSuchBucket           = errorCode{http.StatusNotFound, "NoSuchBucket"}
	noSuchUpload           = errorCode{http.StatusNotFound, "NoSuchUpload"}
	notImplemented         = errorCode{http.StatusNotImplemented, "NotImplemented"}
	preconditionFailed     = errorCode{http.StatusPreconditionFailed, "PreconditionFailed"}
	requestTimeout         = errorCode{http.StatusBadRequest, "RequestTimeout"}
	requestTimeTooSkewed   = errorCode{http.StatusForbidden, "RequestTimeTooSkewed"}
	serviceUnavailable     = errorCode{http.StatusServiceUnavailable, "ServiceUnavailable"}
	signatureMismatch      = errorCode{http.StatusForbidden, "SignatureDoesNotMatch"}
)

// codesByClass translates api.ErrorClass.Code. Any other class is an internalError.
var codesByClass = map[string]errorCode{
	"forbidden":             accessDenied,
	"hash_mismatch":         contentHashMismatch,
	"immutable":             {http.StatusConflict, "ObjectImmutable"},
	"incomplete_body":       incompleteBody,
	"invalid_argument":      invalidArgument,
	"invalid_path":          {http.StatusBadRequest, "InvalidURI"},
	"is_tree":               {http.StatusForbidden, "InvalidObjectState"},
	"key_expired":           requestTimeout,
	"no_space":              insufficientStorage,
	"no_space_unrecorded":   insufficientStorage,
	"not_found":             {http.StatusNotFound, "NoSuchKey"},
	"outcome_unknown":       serviceUnavailable,
	"overloaded":            {http.StatusServiceUnavailable, "SlowDown"},
	"precondition_failed":   preconditionFailed,
	"quota_exceeded":        {http.StatusInsufficientStorage, "QuotaExceeded"},
	"range_not_satisfiable": {http.StatusRequestedRangeNotSatisfiable, "InvalidRange"},
	"size_mismatch":         incompleteBody,
	"too_large":             entityTooLarge,
	"unauthenticated":       {http.StatusForbidden, "InvalidAccessKeyId"},
	"unavailable":           serviceUnavailable,
}

// protocolError is an error that has no class in package core.
type protocolError struct {
	code    errorCode
	message string
}

func (e *protocolError) Error() string { return e.message }

func (c errorCode) errorf(format string, arguments ...any) error {
	return &protocolError{code: c, message: fmt.Sprintf(format, arguments...)}
}

func classifyError(err error) errorCode {
	if specific, ok := errors.AsType[*protocolError](err); ok {
		return specific.code
	}
	if errors.Is(err, access.ErrIncompleteBody) && errors.Is(err, os.ErrDeadlineExceeded) {
		return requestTimeout // SDKs retry this code, but not incompleteBody.
	}
	if code, ok := codesByClass[api.ClassifyError(err).Code]; ok {
		return code
	}
	return internalError
}

type errorResponse struct {
	XMLName   xml.Name `xml:"Error"`
	Code      string
	Message   string
	RequestID string `xml:"RequestId"`
}

// prepareError records err for the request log and returns its response.
func (c *call) prepareError(err error) (status int, body errorResponse) {
	api.PrepareError(c.writer, err)
	code := classifyError(err)
	return code.status, errorResponse{
		Code: code.name, Message: err.Error(), RequestID: c.writer.Header().Get(api.RequestIDHeader),
	}
}

func (c *call) writeError(err error) {
	status, body := c.prepareError(err)
	encoded, _ := xml.Marshal(body) // A struct of strings always encodes.
	c.writer.Header().Set("Content-Type", "application/xml")
	if body.Code == requestTimeout.name && c.request.ProtoMajor == 1 {
		// Otherwise net/http waits for the rest of the body before it sends the response.
		c.writer.Header().Set("Connection", "close")
	}
	c.writer.Header().Set("Content-Length", strconv.Itoa(len(xml.Header)+len(encoded)))
	c.writer.WriteHeader(status)
	_, _ = io.WriteString(c.writer, xml.Header+string(encoded)) // It fails only after a disconnect.
}
