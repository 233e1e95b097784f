// Package wire holds the header names, limits and batch framing of the native HTTP API. It imports no
// other package of the project, so that the server and the public client can share it.
package wire

// Routes.
const (
	FilesRoute = "/v1/files"
	BatchRoute = "/v1/batch"
)

// Header names, in canonical form.
const (
	ChecksumHeader   = "X-Checksum-Sha256"
	DeployHeader     = "X-Checksum-Deploy"
	SizeHeader       = "X-Content-Size"
	CopySourceHeader = "X-Copy-Source"
	KeyHeader        = "Idempotency-Key"
	KeyExpiresHeader = "Idempotency-Expires"
	// ModifiedHeader is an RFC 3339 time, and StoredHeadersHeader has the form of a query. A restore sends both.
	ModifiedHeader      = "X-Restore-Modified"
	StoredHeadersHeader = "X-Restore-Headers"
	// MetadataPrefix is that of S3, so that both APIs show the same user metadata.
	MetadataPrefix = "X-Amz-Meta-"
)

// PrefixChecksumHeader has the SHA-256 of the first PrefixSize bytes of a body whose hash follows as a trailer.
const (
	PrefixChecksumHeader = "X-Prefix-Sha256"
	PrefixSize           = 1 << 20
)

// SlowHeader is on the responses of a node whose disk or network is much slower than those of its peers.
const SlowHeader = "X-Node-Slow"

// BusyHeader is on the readiness responses of a node that has too many requests to take hedges.
const BusyHeader = "X-Node-Busy"

// ZstdEncoding is the Content-Encoding of a response that has zstd frames of up to 1 MiB of content.
const ZstdEncoding = "zstd"

// AcceptFramesHeader is "true" in the requests of a client whose zstd decoder reads beyond the first frame.
const AcceptFramesHeader = "X-Accept-Frames"

// The limits of one batch request.
const (
	MaxBatchOperations = 256
	MaxBatchBytes      = 4 << 20
)

// The values of Operation.Kind.
const (
	Put    = "put"
	Link   = "link"
	Copy   = "copy"
	Delete = "delete"
)

// Operation is one JSON line of a batch request. The line of a Put is followed by Size bytes.
type Operation struct {
	Kind        string            `json:"op"`
	Path        string            `json:"path"`
	Size        *int64            `json:"size,omitempty"`
	SHA256      string            `json:"sha256,omitempty"`
	Source      string            `json:"source,omitempty"`
	ContentType string            `json:"content_type,omitempty"`
	Metadata    map[string]string `json:"metadata,omitempty"`
}
