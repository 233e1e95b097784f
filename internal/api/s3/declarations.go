package s3

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"github.com/wutong-build/dedupvol/internal/core"
)

// A completion may declare the object's size, its checksum, and the checksums of its parts. The commit records what
// it has verified, because a later completion is compared with it after the parts are deleted.

var errUnverifiedChecksums = noSuchUpload.errorf("uploadId names an upload that a request with other checksums " +
	"has completed")

// recordDeclarations amends the commit of the concatenation whole.
func (c *completion) recordDeclarations(commit *upload, whole core.File) {
	setMetadata(&commit.Attributes, uploadSizeKey, strconv.FormatInt(whole.Size, 10))
	setMetadata(&commit.Attributes, uploadDeclaredKey, c.hashDeclaredChecksums(*commit))
	if algorithm := commit.getAlgorithm(); algorithm != nil {
		setMetadata(&commit.Attributes, uploadCombinedKey, whole.Attributes.Metadata[algorithm.metadataKey])
	}
}

// hashDeclaredChecksums identifies the request's checksums that addObjectChecksum verifies and that uploadCombinedKey
// does not cover. It returns "" if there are none.
func (c *completion) hashDeclaredChecksums(marker upload) string {
	declaredAlgorithm, declared, _ := findChecksumHeader(c.request.Header) // An invalid header has failed before.
	algorithm := cmp.Or(declaredAlgorithm, marker.getAlgorithm())
	if algorithm == nil {
		return ""
	}
	var encoded []byte
	if algorithm != marker.getAlgorithm() {
		encoded = fmt.Appendf(encoded, "%s %q\n", algorithm.name, declared)
	}
	for _, part := range c.list.Parts {
		if listed := part.getChecksum(algorithm); listed != "" {
			encoded = fmt.Appendf(encoded, "%d %q\n", part.PartNumber, listed)
		}
	}
	if encoded == nil {
		return ""
	}
	digest := sha256.Sum256(encoded)
	return hex.EncodeToString(digest[:16])
}

// verifyDeclarations compares the request with a committed or completed upload, which another request may have written.
func (c *completion) verifyDeclarations(committed upload) error {
	algorithm, declared, err := findChecksumHeader(c.request.Header)
	if err != nil {
		return err
	}
	state := committed.Attributes.Metadata
	actual := cmp.Or(state[uploadCombinedKey], state[uploadChecksumKey]) // Disk format 3 has only the second.
	isUploadAlgorithm := algorithm != nil && algorithm == committed.getAlgorithm()
	digest, _, _ := strings.Cut(actual, "-")
	if isUploadAlgorithm && actual != "" && declared != actual && declared != digest {
		return badDigest.errorf("declared %s %.100q, but the parts combine to %s", algorithm.name, declared, actual)
	}
	if state[uploadSizeKey] == "" { // Disk format 3 has no other record, and a repeat must succeed.
		return nil
	}
	if err := c.verifyObjectSize(state[uploadSizeKey]); err != nil {
		return err
	}
	declaredHash := c.hashDeclaredChecksums(committed)
	if isUploadAlgorithm && actual == "" || declaredHash != "" && declaredHash != state[uploadDeclaredKey] {
		return errUnverifiedChecksums
	}
	return nil
}

// verifyObjectSize compares any size that the request declares with the decimal size of the listed parts.
func (c *call) verifyObjectSize(size string) error {
	if declared := c.request.Header.Get("X-Amz-Mp-Object-Size"); declared != "" && declared != size {
		return invalidRequest.errorf("X-Amz-Mp-Object-Size is %.40q, but the parts have %s bytes", declared, size)
	}
	return nil
}
