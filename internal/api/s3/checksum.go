package s3

import (
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"hash"
	"hash/crc32"
	"strings"

	"github.com/minio/crc64nvme"

	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	checksumHeaderPrefix    = "X-Amz-Checksum-"
	checksumAlgorithmHeader = "X-Amz-Checksum-Algorithm"
	checksumModeHeader      = "X-Amz-Checksum-Mode"
	checksumTypeHeader      = "X-Amz-Checksum-Type"

	// A composite checksum is the hash of the parts' checksums, followed by "-" and their count.
	compositeChecksum  = "COMPOSITE"
	fullObjectChecksum = "FULL_OBJECT"
)

// checksumAlgorithm is a hash function that a client can ask the server to verify.
type checksumAlgorithm struct {
	name string
	// metadataKey holds a file's verified checksum. It is also the name of the response header.
	metadataKey string
	size        int
	newHash     func() hash.Hash
	// polynomial is the bit-reversed generator of a CRC, and zero for other algorithms.
	polynomial uint64
}

var (
	md5Algorithm    = &checksumAlgorithm{"MD5", core.ETagKey, md5.Size, md5.New, 0}
	sha256Algorithm = &checksumAlgorithm{"SHA256", "x-amz-checksum-sha256", sha256.Size, sha256.New, 0}

	// checksumAlgorithms are those of the x-amz-checksum-* headers.
	checksumAlgorithms = []*checksumAlgorithm{
		{"CRC32", "x-amz-checksum-crc32", crc32.Size, func() hash.Hash { return crc32.NewIEEE() }, crc32.IEEE},
		{
			"CRC32C", "x-amz-checksum-crc32c", crc32.Size,
			func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) }, crc32.Castagnoli,
		},
		{
			"CRC64NVME", "x-amz-checksum-crc64nvme", crc64nvme.Size,
			func() hash.Hash { return crc64nvme.New() }, crc64nvme.NVME,
		},
		{"SHA1", "x-amz-checksum-sha1", sha1.Size, sha1.New, 0},
		sha256Algorithm,
	}
)

func findAlgorithm(name string) (*checksumAlgorithm, error) {
	for _, algorithm := range checksumAlgorithms {
		if strings.EqualFold(name, algorithm.name) || strings.EqualFold(name, algorithm.metadataKey) {
			return algorithm, nil
		}
	}
	return nil, notImplemented.errorf("checksum %.80q is not implemented", name)
}

func (a *checksumAlgorithm) decodeDigest(text string) ([]byte, error) {
	digest, err := base64.StdEncoding.DecodeString(text)
	if err == nil && len(digest) == a.size {
		return digest, nil
	}
	code := badDigest
	if a == md5Algorithm {
		code = invalidDigest
	}
	return nil, code.errorf("%s checksum %.100q is not %d bytes in base64", a.name, text, a.size)
}

func encodeChecksum(digest []byte) string { return base64.StdEncoding.EncodeToString(digest) }

func getChecksumType(checksum string) string {
	if strings.Contains(checksum, "-") {
		return compositeChecksum
	}
	return fullObjectChecksum
}

// combineCRC returns the CRC of two concatenated byte sequences from the CRC of each. Over GF(2)
// and modulo the generator, it is first * x^(8*secondSize) + second.
func (a *checksumAlgorithm) combineCRC(first, second []byte, secondSize int64) []byte {
	decodePolynomial := func(digest []byte) uint64 {
		return binary.BigEndian.Uint64(append(make([]byte, 8-len(digest), 8), digest...))
	}
	one := uint64(1) << (8*a.size - 1) // The highest bit is the coefficient of x^0.
	multiplyPolynomials := func(left, right uint64) (product uint64) {
		for term := one; term != 0; term >>= 1 {
			if left&term != 0 {
				product ^= right
			}
			right = right>>1 ^ (right&1)*a.polynomial
		}
		return product
	}
	shifted := decodePolynomial(first)
	for power := one >> 8; secondSize > 0; power, secondSize = multiplyPolynomials(power, power), secondSize>>1 {
		if secondSize&1 != 0 {
			shifted = multiplyPolynomials(shifted, power)
		}
	}
	return binary.BigEndian.AppendUint64(nil, shifted^decodePolynomial(second))[8-a.size:]
}
