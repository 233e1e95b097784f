package volume

import (
	"io"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/content"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

// MaxKeyLifetime limits how far in the future an idempotency key may expire.
const MaxKeyLifetime = 7 * 24 * time.Hour

// Idempotency makes all attempts of a write one operation (safety rule 11). The zero value opts out.
type Idempotency struct {
	Key string
	// Expires must be the same in every attempt, or be the AlternateExpires of the other attempts.
	Expires, AlternateExpires core.Timestamp
	// Attempt decides the answer if a refusal cannot be recorded (refusal_budget.go).
	Attempt Attempt
	// HasStoredExpiry means that Expires is that of a link. Only the namespace then judges it, without MaxKeyLifetime.
	HasStoredExpiry bool
}

// Attempt says whether the client has sent a write before.
type Attempt uint8

// The values of Attempt.
const (
	UnknownAttempt Attempt = iota
	FirstAttempt
	RepeatedAttempt
)

// Target describes the link that a save creates.
type Target struct {
	Path         core.Path
	Attributes   core.Attributes
	Precondition core.Precondition
	Idempotency  Idempotency
	// Lifetime, if nonzero, replaces Attributes.Expires. It starts with the link, by the clocks of the shard's voters.
	// Attributes.Expires is only for the expiry of another link, because the local clock may be wrong.
	Lifetime time.Duration
	// Modified, if nonzero and earlier, replaces the time of the save. It is for restores of backups.
	Modified core.Timestamp
	// Created, if nonzero, makes the save a restore. Only core.Version4 stores its value.
	Created core.Timestamp
	// FallbackTrashAge is nonzero in a restore from the trash. The link that it overwrites goes to the trash for this
	// age, unless a policy gives another.
	FallbackTrashAge time.Duration
	// UploadOwner, if not empty, is the path whose quotas apply to a temporary link with an upload mark.
	UploadOwner core.Path
	// IsKept makes the file stay as after KeepAll, from core.Version5 on.
	IsKept bool
	// AcceptsTree lets the source of a copy or of NewRelink be a directory tree. Otherwise that gives ErrIsTree.
	AcceptsTree bool
	// SkipsMD5 spares Concatenate the MD5, which only S3 needs.
	SkipsMD5 bool
	// omitsMD5 keeps an MD5 that only the index knows out of the link. Its S3 ETag would otherwise
	// tell a token without the link grant that the content was stored before.
	omitsMD5 bool
	// sourceRef and sourceMD5 are those of the file that NewRelink was given.
	sourceRef core.RefID
	sourceMD5 core.MD5
	// minChargedSize is the size for which a range part counts in the quotas.
	minChargedSize int64
}

// PutRequest saves a body.
type PutRequest struct {
	Target
	// Body is read up to io.EOF before anything is committed, so a reader that verifies a
	// checksum vetoes the save by returning an error instead. Put wraps that error.
	Body io.Reader
	// Size is the declared length of Body, or core.UnknownSize.
	Size int64
	// Fingerprint, if nonzero, is the declared hash. Other bytes fail with core.ErrHashMismatch.
	Fingerprint core.Fingerprint
	// MaySkipBody lets Put link stored content by Fingerprint, or wait for another upload of it,
	// without a single read of Body. It requires the link grant.
	MaySkipBody bool
	// VerifyStored, if not nil, runs before Body is skipped. After false, Put reads Body.
	VerifyStored func(ContentCopier) bool
	// PrefixHash, if nonzero, is the SHA-256 of the first block of a body whose Size is known and whose hash is
	// not. Put then reads Body only if it is likely to be new, or returns ErrHashRequired. It requires the link grant.
	PrefixHash core.Fingerprint
	// GetTrailingFingerprint, if not nil, supplies Fingerprint after Body was read.
	GetTrailingFingerprint func() (core.Fingerprint, error)
	// AmendAttributes, if not nil, runs after Body was read, to add values from trailers.
	AmendAttributes func(*core.Attributes)
	// GetMD5, if not nil, returns the MD5 of the bytes that Body has yielded. Put calls it after Body
	// was read, unless the index has the MD5 already.
	GetMD5 func() core.MD5
	// MD5Writer, if not nil, gets the bytes of Body before each call of GetMD5, and must not fail. Unlike a reader that
	// hashes, it spares most duplicates their MD5.
	MD5Writer io.Writer
	// HeldClaims has the claimant of each claim that a Link took for the upload of which Body is a
	// chunk, at UploadOffset. Put renews them. It keeps them after a failure, since the upload may resume.
	HeldClaims   map[core.Fingerprint]string
	UploadOffset int64
	// SourcePrefix, if not empty, lets a part of an upload be saved as a range part (range_part.go), with its source link
	// under this prefix. The caller deletes that link with the parts. It requires the link grant.
	SourcePrefix core.Path
	// computedFingerprint is set once Body is staged.
	computedFingerprint core.Fingerprint
	// parts is Body in a concatenation whose alias has missed.
	parts *partsReader
}

// LinkRequest saves stored content by its hash.
type LinkRequest struct {
	Target
	Fingerprint core.Fingerprint
	// Size is the declared size of the content, or core.UnknownSize.
	Size int64
	// Source, if not empty, is the path whose link has supplied Fingerprint. Whoever may read it needs no link grant.
	Source core.Path
	// CanUpload means that the caller supplies the bytes after a miss. Stored content of which no host
	// confirms a replica then gives ErrUnconfirmed instead of core.ErrUnavailable. Claimant implies it.
	CanUpload bool
	// IsAdvisory lets a miss be stale, which saves a linearizable read. The upload that follows is still deduplicated.
	IsAdvisory bool
	// Claimant, if not empty, makes a miss wait for a progressing upload of the content, or else
	// take the claim under this name. A Put takes over the claim whose claimant is its path.
	Claimant string
	// IsReentrant means that no other caller uses Claimant, so it never waits for its own claim.
	IsReentrant bool
	// MaxWait, if nonzero, bounds the wait for another upload. The result is then a miss.
	MaxWait time.Duration
	// MaxVerificationWait, if nonzero, lets the wait for hosts that hash large content grow up to this limit.
	MaxVerificationWait time.Duration
	// sourceTree is the argument of NewRelink, if that is the link of a tree.
	sourceTree *core.File
}

// NewRelink returns the request that links the content of source at target. The link gets the MD5 of source, or none,
// whatever the index knows, and so has the same S3 ETag.
func NewRelink(target Target, source core.File) LinkRequest {
	target.omitsMD5, target.sourceRef, target.sourceMD5 = true, source.Ref, source.MD5
	request := LinkRequest{Target: target, Fingerprint: source.Fingerprint, Size: source.Size, Source: source.Path}
	if source.Tree != nil {
		request.sourceTree = new(source)
	}
	return request
}

// SaveResult describes an acknowledged save.
type SaveResult struct {
	File core.File
	// Deduplicated reports that the content was already stored, and that the upload did not replace
	// its replicas. Front ends reveal it only for a save by hash, or to tokens with the link grant.
	Deduplicated bool
	// SourceRef is that of the file that a copy has read. It is zero in a result that disk format 3 recorded.
	SourceRef core.RefID
	// earlierAttributes is namespace.Linked.EarlierAttributes, until it is decoded.
	earlierAttributes []byte
}

func newSaveResult(linked *namespace.Linked) SaveResult {
	return SaveResult{
		File: linked.File, Deduplicated: linked.Origin.IsDeduplicated, SourceRef: linked.Origin.SourceRef,
		earlierAttributes: linked.EarlierAttributes,
	}
}

// DeleteRequest removes a path.
type DeleteRequest struct {
	Path         core.Path
	Precondition core.Precondition
	Idempotency  Idempotency
	// IsCleanup keeps the removal of a front end's placeholder out of the log.
	IsCleanup bool
}

// Range selects Length bytes of a file, starting at Offset.
type Range struct {
	Offset, Length int64
	// AcceptsZstd makes the reader of a nonempty file a FrameReader. The range must be the whole file.
	AcceptsZstd bool
	// YieldsBlocks makes it a BlockReader instead, under the same conditions.
	YieldsBlocks bool
	// keepsFrames makes it a download.SourceReader, under the same conditions.
	keepsFrames bool
}

// BlockReader yields the stored blocks of a file with their checkpoints, and no bytes.
type BlockReader = content.BlockReader

// FrameReader may yield the stored zstd frames of a file instead of its bytes.
type FrameReader = content.FrameReader

// RangeSelector chooses the bytes to read once the file is known. An error ends the read.
type RangeSelector func(core.File) (Range, error)
