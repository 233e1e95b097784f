package s3

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/wutong-build/dedupvol/internal/core"
)

// The values of X-Amz-Content-Sha256 other than a hash.
const (
	unsignedPayload        = "UNSIGNED-PAYLOAD"
	unsignedChunksTrailer  = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
	signedChunks           = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"
	signedChunksAndTrailer = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER"
)

const (
	decodedLengthHeader = "X-Amz-Decoded-Content-Length"
	trailerHeader       = "X-Amz-Trailer"
)

// payload is a decoded request body. It returns io.EOF only if its signatures and checksums are
// correct. The consumer verifies size and fingerprint, which the volume computes in any case.
type payload struct {
	source io.Reader
	// chunks is source, if the body is aws-chunked.
	chunks *chunkedReader
	// size may be core.UnknownSize, and fingerprint may be zero.
	size        int64
	fingerprint core.Fingerprint
	checksums   []checksum
	err         error
}

// checksum is a digest that the client declared.
type checksum struct {
	algorithm *checksumAlgorithm
	// expected is nil for a trailer until the body has ended.
	expected []byte
	// hash is nil if expected is payload.fingerprint.
	hash digester
}

// digester is the part of hash.Hash that a checksum uses.
type digester interface {
	io.Writer
	Sum(prefix []byte) []byte
}

// openPayload interprets the payload mode and Content-MD5. It does not read source, the request body.
func (c *call) openPayload(source io.Reader) (body *payload, err error) {
	header := c.request.Header
	body = &payload{source: source, size: c.request.ContentLength}
	switch mode := header.Get(payloadHashHeader); mode {
	case "", unsignedPayload:
	case unsignedChunksTrailer:
		err = body.decodeChunks(header, nil)
	case signedChunks, signedChunksAndTrailer:
		err = body.decodeChunks(header, &c.chain)
	default:
		if body.fingerprint, err = core.ParseFingerprint(mode); errors.Is(err, core.ErrInvalid) {
			err = invalidArgument.errorf("%s %.80q is neither a SHA-256 nor a supported payload mode",
				payloadHashHeader, mode)
		}
	}
	if err != nil {
		return nil, err
	}
	if body.chunks == nil && (header[decodedLengthHeader] != nil || header[trailerHeader] != nil) {
		return nil, invalidRequest.errorf("%s and %s require a STREAMING mode in %s",
			decodedLengthHeader, trailerHeader, payloadHashHeader)
	}
	if values := header["Content-Md5"]; values != nil {
		err = body.addChecksum(md5Algorithm, values[0])
	}
	return body, err
}

// openChecksummedPayload also applies the x-amz-checksum-* headers to the body.
func (c *call) openChecksummedPayload(source io.Reader) (*payload, error) {
	body, err := c.openPayload(source)
	if err != nil {
		return nil, err
	}
	algorithm, value, err := findChecksumHeader(c.request.Header)
	if algorithm != nil {
		err = body.addChecksum(algorithm, value)
	}
	return body, err
}

// findChecksumHeader returns a nil algorithm if header has no x-amz-checksum-* value.
func findChecksumHeader(header http.Header) (algorithm *checksumAlgorithm, value string, err error) {
	for name, values := range header {
		if !strings.HasPrefix(name, checksumHeaderPrefix) || name == checksumAlgorithmHeader ||
			name == checksumModeHeader || name == checksumTypeHeader {
			continue
		}
		if algorithm != nil {
			return nil, "", invalidRequest.errorf("the request has more than one %s* header", checksumHeaderPrefix)
		}
		if algorithm, err = findAlgorithm(name); err != nil {
			return nil, "", err
		}
		value = values[0]
	}
	return algorithm, value, nil
}

func (p *payload) decodeChunks(header http.Header, chain *signatureChain) error {
	p.size = core.UnknownSize
	if text := header.Get(decodedLengthHeader); text != "" {
		size, err := strconv.ParseUint(text, 10, 63)
		if err != nil {
			return invalidArgument.errorf("%s %.40q is not a byte count", decodedLengthHeader, text)
		}
		p.size = int64(size)
	}
	trailerName := strings.ToLower(header.Get(trailerHeader))
	if trailerName != "" {
		algorithm, err := findAlgorithm(trailerName)
		if err != nil {
			return err
		}
		p.checksums = append(p.checksums, checksum{algorithm: algorithm, hash: algorithm.newHash()})
	}
	p.chunks = newChunkedReader(p.source, chain, trailerName)
	p.source = p.chunks
	return nil
}

func (p *payload) addChecksum(algorithm *checksumAlgorithm, text string) error {
	expected, err := algorithm.decodeDigest(text)
	if err != nil {
		return err
	}
	added := checksum{algorithm: algorithm, expected: expected}
	switch {
	case algorithm != sha256Algorithm || core.Fingerprint(expected).IsZero():
		added.hash = algorithm.newHash()
	case p.fingerprint.IsZero():
		p.fingerprint = core.Fingerprint(expected)
	case p.fingerprint != core.Fingerprint(expected):
		return badDigest.errorf("SHA256 checksum %s differs from %s %s", text, payloadHashHeader, p.fingerprint)
	}
	p.checksums = append(p.checksums, added)
	return nil
}

// attachMD5Hasher makes hasher verify a Content-MD5. Without one it returns hasher, to which the caller then writes.
func (p *payload) attachMD5Hasher(hasher digester) io.Writer {
	for index, declared := range p.checksums {
		if declared.algorithm == md5Algorithm {
			p.checksums[index].hash = hasher
			return nil
		}
	}
	return hasher
}

func (p *payload) Read(buffer []byte) (count int, err error) {
	if p.err != nil {
		return 0, p.err
	}
	count, p.err = p.source.Read(buffer)
	for _, declared := range p.checksums {
		if declared.hash != nil {
			_, _ = declared.hash.Write(buffer[:count]) // A hash never fails.
		}
	}
	if errors.Is(p.err, io.EOF) {
		p.err = cmp.Or(p.verifyChecksums(), io.EOF)
	}
	if p.err != nil && !errors.Is(p.err, io.EOF) {
		count = 0 // io.ReadFull discards an error that accompanies the last bytes of its buffer.
	}
	return count, p.err
}

func (p *payload) verifyChecksums() (err error) {
	for index := range p.checksums {
		declared := &p.checksums[index]
		if declared.hash == nil {
			continue
		}
		if declared.expected == nil {
			if declared.expected, err = declared.algorithm.decodeDigest(p.chunks.trailerValue); err != nil {
				return err
			}
		}
		if actual := declared.hash.Sum(nil); !bytes.Equal(actual, declared.expected) {
			return badDigest.errorf("declared %s %s, but the body has %s",
				declared.algorithm.name, encodeChecksum(declared.expected), encodeChecksum(actual))
		}
	}
	return nil
}

// storeChecksums records the checksums in attributes, which must not be saved before they are verified.
func (p *payload) storeChecksums(attributes *core.Attributes) {
	for _, verified := range p.checksums {
		encode := encodeChecksum
		if verified.algorithm == md5Algorithm {
			encode = hex.EncodeToString
		}
		setMetadata(attributes, verified.algorithm.metadataKey, encode(verified.expected))
	}
}
