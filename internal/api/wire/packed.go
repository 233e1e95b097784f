package wire

//go:generate go tool msgp -file packed.go -o codec_gen.go -tests=false
//msgp:vartuple PackedWrite PackedRead PackedResult
//msgp:limit arrays:4194304 maps:8192

// A packed batch is a sequence of MessagePack arrays, each with the fields of one of the types below in their
// order. An array may end early. The response has one PackedResult for each item of the request, in order.
const (
	PackedWriteRoute  = BatchRoute + "/write"
	PackedReadRoute   = BatchRoute + "/read"
	PackedContentType = "application/vnd.msgpack"

	// MaxPackedItems limits a request, together with MaxBatchBytes.
	MaxPackedItems = 1000
	// MaxPackedFileSize is the size of the largest file whose content a batch read returns.
	MaxPackedFileSize = 1 << 20

	// A request with further fields is refused, because they might be conditions.
	PackedWriteFieldCount = 13
	PackedReadFieldCount  = 2
)

// AdvisoryLink is a PackedWrite.Kind. It is a Link that reports a miss at once, and perhaps wrongly.
const AdvisoryLink = "try-link"

// PackedWrite is one write of a batch.
type PackedWrite struct {
	Kind, Path string
	// SHA256 is hexadecimal. It is optional for a Put.
	SHA256 string
	// Size, if nonzero, is the size that the content must have.
	Size                 int64
	Data                 []byte `msg:",zerocopy"`
	Source               string
	ContentType          string
	Metadata             map[string]string
	IfMatch, IfNoneMatch string
	// RestoredTime and RestoredHeaders are the values of ModifiedHeader and StoredHeadersHeader.
	RestoredTime, RestoredHeaders string
	// Proof, with Size, replaces the link grant in a save by hash.
	Proof []byte `msg:",zerocopy"`
}

// PackedRead is one read of a batch.
type PackedRead struct {
	Path string
	// IfNoneMatch, if not empty, is the hexadecimal SHA-256 of a content that the client has.
	IfNoneMatch string
}

// PackedResult has the status that the item would get as a request of its own.
type PackedResult struct {
	Status int
	// Code and Message describe an error.
	Code, Message string
	SHA256        string
	Size          int64
	// Modified is in milliseconds since 1970.
	Modified     int64
	Deduplicated bool
	// Only a copy and a read return the attributes.
	ContentType       string
	Metadata, Headers map[string]string
	// IsZstd means that Data consists of one or more zstd frames.
	IsZstd bool
	Data   []byte
}
