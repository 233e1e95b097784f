package s3

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

// A marker and its object may be on different shards. A completion therefore first commits the marker to an
// idempotency key, the commit ID. The first result that the object's shard records under that key decides the commit.
// After a link the marker becomes completed, and after a refusal it becomes open again. Any node can force that
// decision by recording errRevoked, so a commit never depends on the node that made it.

const (
	// completedUploadLifetime is how long a successful completion can be repeated.
	completedUploadLifetime = time.Hour
	// interruptedCompletionAge is the age from which other requests and the sweep revoke a commit.
	interruptedCompletionAge = time.Minute
)

var (
	// errRevoked has a class that no link fails with, because only the class survives in a recorded result.
	errRevoked = fmt.Errorf("%w: the commit of the upload was revoked", core.ErrForbidden)
	// errUndecided has no class, so it is not recorded.
	errUndecided = errors.New("the commit of the upload has no result")

	errCompletionInProgress = serviceUnavailable.errorf("a completion of the upload is in progress")
)

func isRevoked(refusal error) bool { return errors.Is(refusal, core.ErrForbidden) }

// buildObjectTarget returns the target that all attempts share for the commit u.
func (u upload) buildObjectTarget() volume.Target {
	key := cmp.Or(u.getCommitID(), u.Ref.String()) // Disk format 3 has no commit IDs.
	return volume.Target{
		Path: u.Path[len(uploadMarkerPrefix) : len(u.Path)-uploadIDLength-len(uploadIDSeparator)],
		// Only a recorded refusal decides a commit.
		Idempotency: volume.Idempotency{
			Key: key, Expires: u.Attributes.Expires, HasStoredExpiry: true, Attempt: volume.RepeatedAttempt,
		},
	}
}

// buildCommit returns the open upload u with a commit that stays decidable until the upload expires.
func (u upload) buildCommit(commitID, listHash string) upload {
	u.Attributes = cloneAttributes(u.Attributes)
	setMetadata(&u.Attributes, uploadCommitIDKey, commitID)
	setMetadata(&u.Attributes, uploadListHashKey, listHash)
	return u
}

// decision is the recorded result of a commit: a link, or else a refusal.
type decision struct {
	volume.SaveResult
	refusal error
}

// decideCommit records refusal as the result of committed, unless that has one, and returns the result.
func decideCommit(ctx context.Context, files access.Volume, committed upload, refusal error) (decision, error) {
	result, err := files.GetIdempotentResult(ctx, committed.buildObjectTarget(), refusal)
	if err != nil && (access.IsTransient(err) || !core.IsClassified(err)) {
		return decision{}, err
	}
	return decision{result, err}, nil
}

// applyDecision returns the state that follows the commit u.
func (u upload) applyDecision(decided decision) upload {
	u.Attributes = cloneAttributes(u.Attributes)
	if decided.refusal != nil {
		if u.getCommitID() == "" { // A commit of disk format 3 has shortened the lifetime.
			u.Attributes.Expires = max(u.Attributes.Expires, u.getCreationTime().Add(uploadLifetime))
		}
		for _, key := range []string{
			uploadListHashKey, uploadCommitIDKey, uploadCombinedKey, uploadSizeKey, uploadDeclaredKey, uploadETagKey,
			uploadChecksumKey,
		} {
			delete(u.Attributes.Metadata, key)
		}
		return u
	}
	setMetadata(&u.Attributes, uploadCompletedKey, "true")
	// Disk format 3 has the following values in the commit, and not in the result.
	if decided.SourceRef != (core.RefID{}) {
		setMetadata(&u.Attributes, uploadETagKey, formatETag(decided.File))
		if algorithm := u.getAlgorithm(); algorithm != nil {
			setMetadata(&u.Attributes, uploadChecksumKey, decided.File.Attributes.Metadata[algorithm.metadataKey])
		}
	}
	return u
}

// replaceMarker saves next if its Ref is that of the current version. It returns a later version in either case.
func replaceMarker(ctx context.Context, files access.Volume, next upload) (upload, error) {
	target := volume.Target{Path: next.Path, Attributes: next.Attributes, Precondition: core.Precondition{Ref: next.Ref}}
	if next.isCompleted() {
		target.Lifetime = completedUploadLifetime
	}
	marker, err := access.SaveMarker(ctx, files, target)
	if errors.Is(err, core.ErrPrecondition) {
		return readMarker(ctx, files, next.Path)
	}
	return upload{marker}, err
}

func readMarker(ctx context.Context, files access.Volume, path core.Path) (upload, error) {
	marker, err := files.Stat(ctx, path)
	if errors.Is(err, core.ErrNotFound) {
		err = errNoSuchUpload
	}
	return upload{marker}, err
}

// revokeCommit reopens committed, or completes it if the object was linked. It returns a later version.
func revokeCommit(ctx context.Context, files access.Volume, committed upload) (upload, error) {
	decided, err := decideCommit(volume.MarkAuxiliary(ctx), files, committed, errRevoked)
	if err != nil {
		return upload{}, err
	}
	return replaceMarker(ctx, files, committed.applyDecision(decided))
}

// revokeInterruptedCommit is revokeCommit, but returns errCompletionInProgress for a recent commit.
func revokeInterruptedCommit(ctx context.Context, files access.Volume, committed upload) (upload, error) {
	if committed.getCommitID() != "" && committed.MeasureAge(committed.Modified) < interruptedCompletionAge {
		return upload{}, errCompletionInProgress
	}
	return revokeCommit(ctx, files, committed)
}
