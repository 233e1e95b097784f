package reapi

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

const (
	blobDirectory   = "cas/"
	resultDirectory = "ac/"
	hashLength      = 2 * len(core.Fingerprint{})
)

// reservedSegments cannot be part of an instance name, or a resource name would be ambiguous.
var reservedSegments = []string{"blobs", "uploads", "actions", "actionResults", "operations", "capabilities", "compressed-blobs"}

// digest is a validated remote.Digest.
type digest struct {
	fingerprint core.Fingerprint
	size        int64
}

var emptyDigest = digest{fingerprint: core.EmptyFingerprint}

func (d digest) String() string { return d.fingerprint.String() + "/" + strconv.FormatInt(d.size, 10) }

func parseDigest(encoded *remote.Digest) (parsed digest, _ error) {
	hash := encoded.GetHash()
	parsed.size = encoded.GetSizeBytes()
	decoded, err := hex.AppendDecode(parsed.fingerprint[:0], []byte(hash[:min(len(hash), hashLength)]))
	switch {
	case err != nil || len(hash) != hashLength || strings.ToLower(hash) != hash:
		return parsed, fmt.Errorf("%w: hash %.80q is not a SHA-256 of %d lowercase hexadecimal digits", core.ErrInvalid, hash, hashLength)
	case parsed.size < 0 || parsed.size > core.MaxFileSize:
		return parsed, fmt.Errorf("%w: size %d of digest %s is not between 0 and %d", core.ErrInvalid, parsed.size, hash, core.MaxFileSize)
	}
	parsed.fingerprint = core.Fingerprint(decoded)
	// The volume takes a zero fingerprint for an undeclared one, and would not verify it.
	if parsed.fingerprint.IsZero() {
		return parsed, fmt.Errorf("%w: hash %s is not the SHA-256 of any known content", core.ErrInvalid, hash)
	}
	return parsed, nil
}

func parseDigests(encoded []*remote.Digest) (parsed []digest, err error) {
	parsed = make([]digest, len(encoded))
	for index := 0; index < len(encoded) && err == nil; index++ {
		parsed[index], err = parseDigest(encoded[index])
	}
	return parsed, err
}

// instance is the prefix of an instance. It is empty or ends with a slash.
type instance core.Path

func (i instance) getBlobPath(blob digest) core.Path { return i.joinPath(blobDirectory, blob) }

func (i instance) joinPath(directory string, key digest) core.Path {
	var hash [hashLength]byte
	hex.Encode(hash[:], key.fingerprint[:])
	return core.Path(string(i) + directory + string(hash[:]))
}

// scopedRequest is a request that names its instance.
type scopedRequest interface {
	GetInstanceName() string
	GetDigestFunction() remote.DigestFunction_Value
}

// openInstance validates the instance and the digest function of request, and requires grants on its directory.
func (c *call) openInstance(request scopedRequest, grants auth.Grant, directory string) (instance, error) {
	if function := request.GetDigestFunction(); function != remote.DigestFunction_UNKNOWN && function != remote.DigestFunction_SHA256 {
		return "", fmt.Errorf("%w: digest function %s is not supported; use SHA256", core.ErrInvalid, function)
	}
	opened, err := parseInstance(request.GetInstanceName())
	if err != nil {
		return "", err
	}
	c.path = core.Path(opened) + core.Path(directory)
	return opened, c.session.Authorize(grants, c.path)
}

// parseInstance accepts one final slash, so that a prefix can be given as it is elsewhere.
func parseInstance(name string) (instance, error) {
	if name == "" {
		return "", nil
	}
	name = strings.TrimSuffix(name, "/")
	if _, err := core.ParsePrefix(name); err != nil {
		return "", fmt.Errorf("instance name: %w", err)
	}
	if maxLength := core.MaxPathLength - len("/"+blobDirectory) - hashLength; len(name) > maxLength {
		return "", fmt.Errorf("%w: the instance name has %d bytes; the limit is %d", core.ErrInvalid, len(name), maxLength)
	}
	for segment := range strings.SplitSeq(name, "/") {
		if segment == "" || slices.Contains(reservedSegments, segment) {
			return "", fmt.Errorf("%w: instance name %q has the empty or reserved segment %q", core.ErrInvalid, name, segment)
		}
	}
	return instance(name + "/"), nil
}

// resource is the blob that a ByteStream call names.
type resource struct {
	instance
	digest
	isCompressed bool
	// uploadID is empty for a download.
	uploadID string
}

func (r resource) getPath() core.Path { return r.getBlobPath(r.digest) }

// openResource parses the resource name of a download or an upload, and requires read or write on its blob.
func (c *call) openResource(name string, isUpload bool) (parsed resource, err error) {
	if parsed, err = parseResource(name, isUpload); err != nil {
		return parsed, err
	}
	if c.path = parsed.getPath(); isUpload {
		return parsed, c.session.Authorize(auth.Write, c.path)
	}
	return parsed, c.session.Authorize(auth.Read, c.path)
}

func parseResource(name string, isUpload bool) (parsed resource, err error) {
	syntax := "[INSTANCE/]{blobs|compressed-blobs/zstd}/HASH/SIZE"
	if isUpload {
		syntax = "[INSTANCE/]uploads/UUID/{blobs|compressed-blobs/zstd}/HASH/SIZE[/METADATA]"
	}
	refuseName := func() (resource, error) {
		return resource{}, fmt.Errorf("%w: resource name %.200q does not have the form %s", core.ErrInvalid, name, syntax)
	}
	segments := strings.SplitN(strings.TrimPrefix(name, "/"), "/", core.MaxPathLength)
	keywordIndex := slices.IndexFunc(segments, func(segment string) bool { return slices.Contains(reservedSegments, segment) })
	if keywordIndex < 0 {
		return refuseName()
	}
	if parsed.instance, err = parseInstance(strings.Join(segments[:keywordIndex], "/")); err != nil {
		return parsed, err
	}
	if segments = segments[keywordIndex:]; isUpload {
		if len(segments) < 3 || segments[0] != "uploads" {
			return refuseName()
		}
		parsed.uploadID, segments = segments[1], segments[2:]
	}
	if parsed.isCompressed = len(segments) > 1 && segments[0] == "compressed-blobs" && segments[1] == "zstd"; parsed.isCompressed {
		segments = segments[1:]
	} else if segments[0] != "blobs" {
		return refuseName()
	}
	if len(segments) < 3 || len(segments) > 3 && !isUpload {
		return refuseName()
	}
	size, err := strconv.ParseInt(segments[2], 10, 64)
	if err != nil {
		return refuseName()
	}
	parsed.digest, err = parseDigest(&remote.Digest{Hash: segments[1], SizeBytes: size})
	return parsed, err
}
