package s3

import (
	"cmp"
	"crypto/md5"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

// partListCodes are the refusals of a partList that a later upload of a part can end.
var partListCodes = []errorCode{invalidPart, entityTooSmall, invalidRequest, badDigest}

func isPartListError(err error) bool {
	return err != nil && slices.Contains(partListCodes, classifyError(err))
}

// encodePartListError gives an error with one of partListCodes a class, so that it can be recorded.
func encodePartListError(err error) error {
	if !isPartListError(err) {
		return err
	}
	return fmt.Errorf("%w: %s: %s", core.ErrInvalid, classifyError(err).name, err.Error())
}

// decodePartListError is the inverse of encodePartListError.
func decodePartListError(recorded error) error {
	for _, code := range partListCodes {
		if message, ok := strings.CutPrefix(recorded.Error(), fmt.Sprintf("%v: %s: ", core.ErrInvalid, code.name)); ok {
			return code.errorf("%s", message)
		}
	}
	return recorded
}

// partList is the body of CompleteMultipartUpload.
type partList struct {
	Parts []listedPart `xml:"Part"`
}

type listedPart struct {
	PartNumber int
	ETag       string
	Checksums  []namedElement `xml:",any"`
}

func (p listedPart) getChecksum(algorithm *checksumAlgorithm) string {
	for _, element := range p.Checksums {
		if element.XMLName.Local == "Checksum"+algorithm.name {
			return element.Value
		}
	}
	return ""
}

func (c *call) readPartList() (list partList, err error) {
	// The x-amz-checksum-* headers of this request describe the object, not the body.
	if err := c.decodeXML(c.openPayload, &list); err != nil {
		return list, err
	}
	if count := len(list.Parts); count == 0 || count > maxPartNumber {
		return list, malformedXML.errorf("the request lists %d parts, expected 1 to %d", count, maxPartNumber)
	}
	for index, part := range list.Parts {
		if index > 0 && part.PartNumber <= list.Parts[index-1].PartNumber {
			return list, invalidPartOrder.errorf("part %d is listed after part %d",
				part.PartNumber, list.Parts[index-1].PartNumber)
		}
		list.Parts[index].ETag = `"` + strings.Trim(part.ETag, "\" \t\r\n") + `"`
	}
	return list, nil
}

// computeHash identifies the list across retries.
func (l partList) computeHash() string {
	listHash := sha256.New()
	for _, part := range l.Parts {
		fmt.Fprintf(listHash, "%d %q\n", part.PartNumber, part.ETag)
	}
	return hex.EncodeToString(listHash.Sum(nil))
}

// resolveParts returns the file of each listed part. A file names its content by fingerprint, so a
// later upload of the same part number cannot change what is concatenated.
func (c *call) resolveParts(open upload, list partList) ([]core.File, error) {
	stored, err := access.ListAll(c.ctx, c.session, core.ListRequest{Prefix: open.getPartPrefix()})
	if err != nil {
		return nil, err
	}
	files, totalSize := make([]core.File, len(list.Parts)), int64(0)
	for index, part := range list.Parts {
		storedIndex, exists := slices.BinarySearchFunc(stored.Files, open.getPartPath(part.PartNumber),
			func(file core.File, path core.Path) int { return cmp.Compare(file.Path, path) })
		if !exists || !hasETag(volume.ResolvePart(stored.Files[storedIndex]), part.ETag) {
			return nil, invalidPart.errorf("the upload has no part %d with the ETag %.80s", part.PartNumber, part.ETag)
		}
		size := volume.ResolvePart(stored.Files[storedIndex]).Size
		if size < minPartSize && index < len(files)-1 {
			return nil, entityTooSmall.errorf("part %d has %d bytes, but only the last part may have fewer than %d",
				part.PartNumber, size, minPartSize)
		}
		files[index], totalSize = stored.Files[storedIndex], totalSize+size
	}
	return files, c.verifyObjectSize(strconv.FormatInt(totalSize, 10))
}

// combineETags returns the multipart ETag of S3, or false unless every part had Content-MD5.
// A client that sends that header may expect this form. Others get the MD5 of the whole object.
func combineETags(parts []core.File) (string, bool) {
	combined := md5.New()
	for _, part := range parts {
		digest, _ := hex.DecodeString(part.Attributes.Metadata[core.ETagKey])
		if len(digest) != md5.Size {
			return "", false
		}
		combined.Write(digest)
	}
	return fmt.Sprintf("%x-%d", combined.Sum(nil), len(parts)), true
}

// addObjectChecksum derives the object's checksum from those of its parts and compares it with the
// request's. It stores none if a part has no checksum and the request names none that would cover it.
func (c *call) addObjectChecksum(attributes *core.Attributes, open upload, list partList, parts []core.File) error {
	declaredAlgorithm, declared, err := findChecksumHeader(c.request.Header)
	algorithm := cmp.Or(declaredAlgorithm, open.getAlgorithm())
	if err != nil || algorithm == nil {
		return err
	}
	digests, isVerified := make([][]byte, len(parts)), true
	for index, part := range list.Parts {
		verified, listed := parts[index].Attributes.Metadata[algorithm.metadataKey], part.getChecksum(algorithm)
		if verified == "" && (listed != "" || declaredAlgorithm != nil) {
			if verified, err = c.computePartChecksum(open, parts[index], algorithm); err != nil {
				return volume.RedactSource(parts[index], err)
			}
		}
		switch {
		case verified == "":
			isVerified = false
		case listed != "" && listed != verified:
			return invalidPart.errorf("part %d has the %s %s, not %.100q",
				part.PartNumber, algorithm.name, verified, listed)
		default:
			if digests[index], err = algorithm.decodeDigest(verified); err != nil {
				return err
			}
		}
	}
	checksumType := cmp.Or(open.Attributes.Metadata[uploadChecksumTypeKey], getChecksumType(declared))
	actual, suffix := combineChecksums(algorithm, checksumType, digests, parts)
	if declaredAlgorithm != nil && strings.TrimSuffix(declared, suffix) != actual {
		return badDigest.errorf("declared %s %.100q, but the parts combine to %s",
			algorithm.name, declared, actual+suffix)
	}
	if isVerified {
		setMetadata(attributes, algorithm.metadataKey, actual+suffix)
	}
	return nil
}

// computePartChecksum reads a part that was uploaded without a checksum of algorithm.
func (c *call) computePartChecksum(open upload, part core.File, algorithm *checksumAlgorithm) (string, error) {
	path, fingerprint, selected := part.Path, part.Fingerprint, volume.Range{Length: part.Size}
	if located, isRange := volume.ParsePartRange(part); isRange {
		path, fingerprint = located.GetSourcePath(open.getSourcePrefix()), located.Source
		selected = volume.Range{Offset: located.Offset, Length: located.Size}
	}
	_, body, err := c.session.Get(c.ctx, path, func(current core.File) (volume.Range, error) {
		if current.Fingerprint != fingerprint {
			return volume.Range{}, invalidPart.errorf("a part was replaced during the completion")
		}
		return selected, nil
	})
	if err != nil {
		return "", err
	}
	defer body.Close()
	partHash := algorithm.newHash()
	_, err = io.Copy(partHash, body)
	return encodeChecksum(partHash.Sum(nil)), err
}

// combineChecksums returns the checksum of an object and, if it is composite, its part count suffix.
func combineChecksums(
	algorithm *checksumAlgorithm, checksumType string, digests [][]byte, parts []core.File,
) (value, suffix string) {
	if checksumType == fullObjectChecksum && algorithm.polynomial != 0 {
		var crc []byte
		for index, digest := range digests {
			crc = algorithm.combineCRC(crc, digest, volume.ResolvePart(parts[index]).Size)
		}
		return encodeChecksum(crc), ""
	}
	combined := algorithm.newHash()
	combined.Write(slices.Concat(digests...))
	return encodeChecksum(combined.Sum(nil)), "-" + strconv.Itoa(len(parts))
}
