package s3

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"strconv"
	"strings"

	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	maxChunkLineLength  = 4096
	maxTrailerLineCount = 8
)

// chunkedReader decodes the aws-chunked encoding in constant memory. It yields a chunk's bytes
// before it verifies their signature, so they are authentic only once Read has returned io.EOF.
// Read must not be called again after an error.
type chunkedReader struct {
	source *bufio.Reader
	// chain and chunkHash are nil if the chunks are not signed.
	chain     *signatureChain
	chunkHash hash.Hash
	// trailerName is the declared trailer in lower case, or empty. trailerValue is set at io.EOF.
	trailerName, trailerValue string

	hasChunk       bool
	chunkSignature string
	remainingSize  uint64
}

func newChunkedReader(source io.Reader, chain *signatureChain, trailerName string) *chunkedReader {
	reader := &chunkedReader{
		source: bufio.NewReaderSize(source, maxChunkLineLength), chain: chain, trailerName: trailerName,
	}
	if chain != nil {
		reader.chunkHash = sha256.New()
	}
	return reader
}

func (r *chunkedReader) Read(buffer []byte) (int, error) {
	if r.remainingSize == 0 {
		if err := r.startChunk(); err != nil {
			return 0, rejectEOF(err)
		}
		if r.remainingSize == 0 {
			return 0, r.readTrailer()
		}
	}
	count, err := r.source.Read(buffer[:min(uint64(len(buffer)), r.remainingSize)])
	r.remainingSize -= uint64(count)
	if r.chain != nil {
		r.chunkHash.Write(buffer[:count])
	}
	return count, rejectEOF(err)
}

func rejectEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return incompleteBody.errorf("the aws-chunked body ends before its final chunk")
	}
	return err
}

// startChunk finishes the current chunk and reads the header of the next.
func (r *chunkedReader) startChunk() error {
	if r.hasChunk {
		if line, err := r.readLine(); err != nil {
			return err
		} else if line != "" {
			return incompleteBody.errorf("an aws-chunked chunk is longer than its declared size")
		}
		if err := r.verifyChunk(); err != nil {
			return err
		}
	}
	line, err := r.readLine()
	if err != nil {
		return err
	}
	sizeText, signature, _ := strings.Cut(line, ";chunk-signature=")
	if r.remainingSize, err = strconv.ParseUint(sizeText, 16, 63); err != nil {
		return incompleteBody.errorf("aws-chunked chunk size %.40q is not a hexadecimal number", sizeText)
	}
	r.hasChunk, r.chunkSignature = true, signature
	return nil
}

func (r *chunkedReader) verifyChunk() error {
	if r.chain == nil {
		return nil
	}
	defer r.chunkHash.Reset()
	return r.chain.verifySignature(signatureAlgorithm+"-PAYLOAD", r.chunkSignature, core.EmptyFingerprint,
		[sha256.Size]byte(r.chunkHash.Sum(nil)))
}

// readTrailer verifies the final chunk and what follows it, and returns io.EOF on success. Clients
// differ in where they put blank lines.
func (r *chunkedReader) readTrailer() error {
	if err := r.verifyChunk(); err != nil {
		return err
	}
	signature := ""
	for range maxTrailerLineCount {
		line, err := r.readLine()
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		switch name, value, _ := strings.Cut(line, ":"); {
		case line == "":
		case name != "" && strings.EqualFold(name, r.trailerName):
			r.trailerValue = strings.TrimSpace(value)
		case strings.EqualFold(name, "x-amz-trailer-signature"):
			signature = strings.TrimSpace(value)
		default:
			return invalidRequest.errorf("trailer %.80q is not declared in X-Amz-Trailer", name)
		}
		if err != nil {
			return r.verifyTrailer(signature)
		}
	}
	return invalidRequest.errorf("the aws-chunked trailer has %d or more lines", maxTrailerLineCount)
}

// verifyTrailer returns io.EOF on success.
func (r *chunkedReader) verifyTrailer(signature string) error {
	if r.trailerName != "" && r.trailerValue == "" {
		return incompleteBody.errorf("the declared trailer %s is missing", r.trailerName)
	}
	if r.trailerName != "" && r.chain != nil {
		digest := sha256.Sum256([]byte(r.trailerName + ":" + r.trailerValue + "\n"))
		if err := r.chain.verifySignature(signatureAlgorithm+"-TRAILER", signature, digest); err != nil {
			return err
		}
	}
	return io.EOF
}

func (r *chunkedReader) readLine() (string, error) {
	line, err := r.source.ReadSlice('\n')
	if errors.Is(err, bufio.ErrBufferFull) {
		return "", incompleteBody.errorf("an aws-chunked framing line exceeds %d bytes", maxChunkLineLength)
	}
	return strings.TrimSuffix(strings.TrimSuffix(string(line), "\n"), "\r"), err
}
