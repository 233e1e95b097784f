package registry

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"path"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/opencontainers/go-digest"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/uploads"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

const (
	// uploadLifetime is the time from the start of an upload until its session and chunks expire.
	uploadLifetime = 24 * time.Hour
	maxChunkCount  = 10_000
	// uploadPrefix holds the uploads of all repositories, so that one listing sweeps them.
	uploadPrefix = namespace.ChunkPrefix
	// wholeSuffix makes the concatenation of an upload sort right after its chunks.
	wholeSuffix = "0"
	// finalChunkSuffix names the body of the closing request. It is not a chunk of the session, so a retry replaces it.
	finalChunkSuffix = "1"
)

var (
	uploadIDPattern = regexp.MustCompile(`^[A-Z2-7]{26,64}$`)
	// dataPrefixPattern matches the path of an upload's file up to the end of the upload ID.
	dataPrefixPattern = regexp.MustCompile(`^.*:[A-Z2-7]+`)

	uploadLayout = uploads.Layout{
		MarkerListing: core.ListRequest{Prefix: uploadPrefix},
		DataListing:   core.ListRequest{Prefix: uploadPrefix},
		ParsePath: func(path core.Path) (core.Path, bool) {
			dataPrefix := core.Path(dataPrefixPattern.FindString(string(path)))
			return dataPrefix, path == dataPrefix+"/"
		},
	}
)

// upload is the state of an upload session. Chunk names count down from maxChunkCount, so that one
// listing of two files returns the session and its newest chunk.
type upload struct {
	repository
	id string
	// expires is zero until the session is saved or loaded.
	expires core.Timestamp
	// claims maps the fingerprints that this upload may turn out to have to their claimants.
	claims     map[string]string
	chunkCount int
	size       int64
}

func (r repository) newUpload(claims map[string]string) *upload {
	return &upload{repository: r, id: rand.Text(), claims: claims}
}

// getSessionPath returns the session's path, which is also the prefix of its chunks.
func (u *upload) getSessionPath() core.Path { return u.getDataPrefix() + "/" }
func (u *upload) getDataPrefix() core.Path  { return uploadPrefix + core.Path(u.name+":"+u.id) }

func (u *upload) saveSession(ctx context.Context) error {
	session, err := access.SaveMarker(ctx, u.volume, volume.Target{
		Path: u.getSessionPath(), Attributes: core.Attributes{Metadata: u.claims}, Lifetime: uploadLifetime,
	})
	u.expires = session.Attributes.Expires
	return err
}

// loadUpload returns an open session, or errUploadUnknown.
func (r repository) loadUpload(ctx context.Context, id string) (*upload, error) {
	if !uploadIDPattern.MatchString(id) {
		return nil, fmt.Errorf("%w: %.80q is not an upload ID", errUploadUnknown, id)
	}
	u := &upload{repository: r, id: id}
	listing, err := r.volume.List(ctx, core.ListRequest{Prefix: u.getSessionPath(), Limit: 2})
	if err != nil {
		return nil, err
	}
	if len(listing.Files) == 0 || listing.Files[0].Path != u.getSessionPath() {
		return nil, fmt.Errorf("%w: %s is not open in repository %s", errUploadUnknown, id, r.name)
	}
	session := listing.Files[0].Attributes
	u.expires, u.claims = session.Expires, session.Metadata
	if len(listing.Files) == 1 {
		return u, nil
	}
	chunk := listing.Files[1]
	remainingCount, nameErr := strconv.Atoi(path.Base(string(chunk.Path)))
	offset, offsetErr := strconv.ParseInt(chunk.Attributes.Metadata[keyOffset], 10, 64)
	u.chunkCount, u.size = maxChunkCount-remainingCount, offset+chunk.Size
	return u, errors.Join(nameErr, offsetErr)
}

// appendChunk saves body as the next chunk. Of two concurrent appends, one is errChunkOutOfOrder.
func (u *upload) appendChunk(ctx context.Context, body io.Reader, size int64) error {
	if size == 0 {
		return nil
	}
	name := fmt.Sprintf("%05d", maxChunkCount-u.chunkCount-1)
	chunk, err := u.putChunk(ctx, u.getSessionPath()+core.Path(name), core.Precondition{MustNotExist: true}, body, size)
	if errors.Is(err, core.ErrPrecondition) {
		return fmt.Errorf("%w: another request appended at offset %d", errChunkOutOfOrder, u.size)
	} else if err != nil {
		return err
	}
	u.chunkCount++
	u.size += chunk.Size
	return nil
}

// putChunk saves the bytes that follow the session's chunks at chunkPath.
func (u *upload) putChunk(
	ctx context.Context, chunkPath core.Path, precondition core.Precondition, body io.Reader, size int64,
) (core.File, error) {
	if u.chunkCount == maxChunkCount || size > core.MaxFileSize-u.size {
		return core.File{}, fmt.Errorf("%w: an upload has at most %d chunks and %d bytes",
			core.ErrTooLarge, maxChunkCount, core.MaxFileSize)
	}
	result, err := u.putRenewingClaims(ctx, volume.PutRequest{Body: body, Size: size, Target: volume.Target{
		Path: chunkPath, Precondition: precondition,
		Attributes: core.Attributes{
			Metadata: map[string]string{keyOffset: strconv.FormatInt(u.size, 10)}, Expires: u.expires,
		},
	}})
	return result.File, err
}

// joinChunks returns a file with the bytes of the session's chunks and of body. It leaves the session as it is.
func (u *upload) joinChunks(ctx context.Context, body io.Reader, size int64) (core.File, error) {
	var finalChunks []core.File
	if size != 0 {
		chunk, err := u.putChunk(ctx, u.getDataPrefix()+finalChunkSuffix, core.Precondition{}, body, size)
		if err != nil {
			return core.File{}, err
		}
		if chunk.Size > 0 {
			finalChunks = append(finalChunks, chunk)
		}
	}
	chunks, err := access.ListAll(ctx, u.volume, core.ListRequest{Prefix: u.getSessionPath(), After: u.getSessionPath()})
	if err != nil {
		return core.File{}, err
	}
	slices.Reverse(chunks.Files) // into the order of their offsets
	files := slices.Concat(chunks.Files, finalChunks)
	if len(files) == 1 { // A single chunk is already the blob, and its hash is known.
		return files[0], nil
	}
	target := volume.Target{Path: u.getDataPrefix() + wholeSuffix, Attributes: core.Attributes{Expires: u.expires}, SkipsMD5: true}
	return uploads.Concatenate(ctx, u.volume, target, files)
}

// commitBlob verifies the chunks of u and body against blobDigest, leases them and ends the session.
func (c *Call) commitBlob(ctx context.Context, u *upload, blobDigest digest.Digest, body io.Reader, size int64) error {
	if u.chunkCount == 0 && blobDigest.Algorithm() == digest.SHA256 {
		if err := u.putWholeBlob(ctx, blobDigest, body, size); err != nil {
			return err
		}
		return u.deleteSession(ctx, false)
	}
	whole, err := u.joinChunks(ctx, body, size)
	if err != nil {
		return err
	}
	if err := c.verifyDigest(ctx, whole, blobDigest); err != nil {
		return err
	}
	// The lease takes over the bytes of the chunks, which the quotas have accepted.
	lease := u.newLeaseTarget(blobDigest, core.Precondition{})
	namespace.SetUploadMark(&lease.Attributes)
	// The link of a client that disconnects could apply without an answer, and so without the delete of the chunks.
	if err := u.linkContent(context.WithoutCancel(ctx), lease, whole); err != nil {
		return err
	}
	return u.deleteSession(ctx, true)
}

// putWholeBlob saves body directly as the lease of a SHA-256 digest.
func (u *upload) putWholeBlob(ctx context.Context, blobDigest digest.Digest, body io.Reader, size int64) error {
	fingerprint, err := core.ParseFingerprint(blobDigest.Encoded())
	if err != nil {
		return err
	}
	_, err = u.putRenewingClaims(ctx, volume.PutRequest{
		Target: u.newLeaseTarget(blobDigest, core.Precondition{}), Body: body, Size: size, Fingerprint: fingerprint,
	})
	return err
}

// putRenewingClaims saves request.Body as uploaded bytes, and meanwhile reports the upload's progress to its claims.
func (u *upload) putRenewingClaims(ctx context.Context, request volume.PutRequest) (volume.SaveResult, error) {
	request.UploadOwner = u.getPolicyPath()
	namespace.SetUploadMark(&request.Attributes)
	request.HeldClaims, request.UploadOffset = map[core.Fingerprint]string{}, u.size
	for encoded, claimant := range u.claims {
		fingerprint, err := core.ParseFingerprint(encoded)
		if err != nil {
			return volume.SaveResult{}, err
		}
		request.HeldClaims[fingerprint] = claimant
	}
	return u.volume.Put(ctx, request)
}

// deleteSession ends the upload. hasData is false if it has no file besides the session.
func (u *upload) deleteSession(ctx context.Context, hasData bool) error {
	ctx = context.WithoutCancel(ctx) // No request repeats this, and the data count in the quotas until they expire.
	if err := u.deleteIfCurrent(ctx, core.File{Path: u.getSessionPath()}); err != nil || !hasData {
		return err
	}
	return uploads.DeleteData(ctx, u.volume, u.getDataPrefix())
}
