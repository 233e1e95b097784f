package volume

import (
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding"
	"errors"
	"fmt"
	"io"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/index"
)

// md5ClaimPrefix separates the claim to compute an MD5 from the claim to upload the same content.
const md5ClaimPrefix = core.HiddenPrefix + "md5/"

// ResolveMD5 returns file, or the file that has replaced it, and the MD5 of its content.
func (v *Volume) ResolveMD5(ctx context.Context, file core.File) (core.File, core.MD5, error) {
	digest, err := v.findMD5(ctx, file)
	if errors.Is(err, core.ErrContentMissing) {
		err = v.useContent(ctx, file.Path, func(current core.File) (err error) {
			file = current
			digest, err = v.findMD5(ctx, file)
			return err
		})
	}
	return file, digest, err
}

// findMD5 tries the link, the cache, the index and then the bytes.
func (v *Volume) findMD5(ctx context.Context, file core.File) (core.MD5, error) {
	switch cached, _ := v.entries.Get(file.Fingerprint); {
	case file.Size == 0:
		return md5.Sum(nil), nil
	case !file.MD5.IsZero():
		return file.MD5, nil
	case !cached.MD5.IsZero():
		return cached.MD5, nil
	}
	entry, err := v.refreshEntry(ctx, file.Fingerprint)
	if err != nil || !entry.MD5.IsZero() {
		return entry.MD5, err
	}
	claim := index.Claim{
		Fingerprint: sha256.Sum256(append([]byte(md5ClaimPrefix), file.Fingerprint[:]...)),
		Claimant:    core.NewID[core.RefID]().String(),
		HasBody:     true,
	}
	handle := v.newClaimHandle(claim)
	// One request in the cluster reads the content, unless reading it costs less than a claim.
	if entry.Size >= index.ClaimProgressBytes {
		if _, err := v.index.FindOrClaim(ctx, claim); err != nil {
			return core.MD5{}, err
		}
		// No entry ever ends this claim. The waiters that it passes to find the MD5, or resume.
		defer handle.abandonClaim(ctx)
		if entry, err = v.refreshEntry(ctx, file.Fingerprint); err != nil || !entry.MD5.IsZero() {
			return entry.MD5, err
		}
	}
	return v.computeMD5(ctx, file, entry.MD5Progress, handle)
}

// computeMD5 hashes the content of file from progress on, and records the result in the index. If
// it is interrupted it records its progress, so that the retries of a client with a timeout finish
// a content of any size. A failure to record only makes the next call read the same bytes.
func (v *Volume) computeMD5(
	ctx context.Context, file core.File, progress index.MD5Progress, handle *claimHandle,
) (core.MD5, error) {
	digest := md5.New()
	if progress.Offset > 0 {
		if err := digest.(encoding.BinaryUnmarshaler).UnmarshalBinary(progress.State); err != nil {
			return core.MD5{}, fmt.Errorf("resume MD5 of %s at offset %d: %w", file.Fingerprint, progress.Offset, err)
		}
	}
	remaining := Range{Offset: progress.Offset, Length: file.Size - progress.Offset}
	body, err := v.openContent(ctx, file.Fingerprint, remaining)
	if err != nil {
		return core.MD5{}, err
	}
	defer body.Close()
	reader := io.Reader(body)
	stopRenewals := handle.startRenewals(ctx, &reader, 0)
	count, err := io.Copy(digest, reader)
	stopRenewals()

	ctx = context.WithoutCancel(ctx)
	if err != nil {
		progress.Offset += count
		progress.State, _ = digest.(encoding.BinaryMarshaler).MarshalBinary() // never fails
		_ = v.index.RecordMD5Progress(ctx, file.Fingerprint, progress)
		return core.MD5{}, err
	}
	sum := core.MD5(digest.Sum(nil))
	_ = v.index.RecordMD5(ctx, file.Fingerprint, sum)
	return sum, nil
}
