package access

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"

	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

// Volume is the part of *volume.Volume that front ends use. Every operation on one path is
// linearizable, and a successful save is durable on two hosts. Errors have the classes of package
// core. An operation that makes no progress fails by itself within 15 s. A Session is a Volume that authorizes.
type Volume interface {
	FileSource
	// Put saves a body.
	Put(ctx context.Context, request volume.PutRequest) (volume.SaveResult, error)
	// ClaimPath waits while another caller uploads to path, and then holds the claim until release, as long as *body
	// is read at a sufficient rate.
	ClaimPath(ctx context.Context, path core.Path, body *io.Reader) (release func(), _ error)
	// Link saves stored content by hash. A miss is core.ErrContentMissing.
	Link(ctx context.Context, request volume.LinkRequest) (volume.SaveResult, error)
	// Copy links the content of source at the target that chooseTarget returns, and moves no
	// bytes. chooseTarget runs again if source changes meanwhile; its error ends the copy.
	Copy(
		ctx context.Context, source core.Path, chooseTarget func(core.File) (volume.Target, error),
	) (volume.SaveResult, error)
	// GetIdempotentResult returns the result of an earlier attempt with the idempotency key of target. If there is none, it
	// records refusal as the result of all attempts, and returns it. An error without a class is not recorded.
	GetIdempotentResult(ctx context.Context, target volume.Target, refusal error) (volume.SaveResult, error)
	// Concatenate saves the bytes of parts, in order, as one file. If the same part contents were
	// concatenated before, or are being concatenated, it links the result and reads nothing.
	Concatenate(ctx context.Context, target volume.Target, parts []core.File) (volume.SaveResult, error)
	// CheckContent returns nil if a host confirms a replica, and core.ErrContentMissing if all are lost.
	CheckContent(ctx context.Context, fingerprint core.Fingerprint) error
	// VerifyContent is CheckContent in which the hosts hash their blobs.
	VerifyContent(ctx context.Context, fingerprint core.Fingerprint) error
	// CheckQuota returns core.ErrQuotaExceeded unless a save of size bytes at path fits now. It reserves nothing.
	CheckQuota(ctx context.Context, path core.Path, size int64) error
	// ResolveMD5 returns file, or the file that has replaced it, and the MD5 of its content. If no save
	// supplied the MD5, the first call in the cluster reads the content, and concurrent calls wait for
	// it. The next call resumes one that was canceled.
	ResolveMD5(ctx context.Context, file core.File) (core.File, core.MD5, error)
	// Delete removes a path, or returns core.ErrNotFound.
	Delete(ctx context.Context, request volume.DeleteRequest) error
	// List returns one page, which is full unless it is the last.
	List(ctx context.Context, request core.ListRequest) (core.Listing, error)
	// RecordRead extends the life of a hidden file under a retention rule that counts reads, as Stat and Get
	// do for a user's path. It returns core.ErrNotFound if the file was deleted first.
	RecordRead(ctx context.Context, file core.File) error
	Batches
	Trash
}

// Batches is the part of Volume for many paths. Each method is its namesake for each request, with one call for each
// step and shard or host. It is not atomic, and needs about 2 KiB for each request, which the caller reserves.
type Batches interface {
	LinkAll(ctx context.Context, requests []volume.LinkRequest) []volume.SaveOutcome
	PutAll(ctx context.Context, requests []volume.BufferedPut) []volume.SaveOutcome
	CopyAll(ctx context.Context, requests []volume.CopyRequest) []volume.SaveOutcome
	GetIdempotentResults(ctx context.Context, refusals []volume.Refusal) []volume.SaveOutcome
	DeleteAll(ctx context.Context, requests []volume.DeleteRequest) []error
	StatAll(ctx context.Context, paths []core.Path) []volume.StatOutcome
	// KeepAll reports which paths exist, and keeps those from retention for the time that their rule states.
	KeepAll(ctx context.Context, paths []core.Path) []volume.KeepOutcome
	// GetAll yields the index and the outcome of each path, in order. It reserves its own read-ahead.
	GetAll(ctx context.Context, request volume.GetAllRequest) iter.Seq2[int, volume.ReadOutcome]
}

// Trash is the part of Volume for deleted and overwritten links. A Link of the content restores one.
type Trash interface {
	// ListTrash returns the page at cursor and the cursor of the next. Only the page after the last is empty.
	ListTrash(
		ctx context.Context, prefix core.Path, cursor namespace.TrashCursor,
	) ([]namespace.TrashedFile, namespace.TrashCursor, error)
	// StatTrashed returns the trashed link of path that has ref or, for a zero ref, the last one.
	StatTrashed(ctx context.Context, path core.Path, ref core.RefID) (core.File, error)
	// PurgeTrashed removes the trashed link of path that has ref, if there is one.
	PurgeTrashed(ctx context.Context, path core.Path, ref core.RefID) error
}

// FileSource is the part of Volume that reads one path.
type FileSource interface {
	// Stat returns the file at path, or core.ErrNotFound.
	Stat(ctx context.Context, path core.Path) (core.File, error)
	// Get opens the bytes of path that selectRange chooses, or all for nil. selectRange runs again
	// if path changes meanwhile. The reader yields only verified bytes and implements io.WriterTo.
	// If it fails after the response headers were sent, the caller must abort the connection.
	Get(ctx context.Context, path core.Path, selectRange volume.RangeSelector) (core.File, io.ReadCloser, error)
}

// SaveMarker saves an empty file, which costs one namespace command and no content.
func SaveMarker(ctx context.Context, files Volume, target volume.Target) (core.File, error) {
	result, err := files.Link(ctx, volume.LinkRequest{Target: target, Fingerprint: core.EmptyFingerprint})
	return result.File, err
}

// ListAll joins all pages. With a delimiter, it returns only the grouped prefixes.
func ListAll(ctx context.Context, files Volume, request core.ListRequest) (all core.Listing, err error) {
	for {
		page, err := files.List(ctx, request)
		all.Prefixes = append(all.Prefixes, page.Prefixes...)
		if request.Delimiter == "" {
			all.Files = append(all.Files, page.Files...)
		}
		if request.After = page.Next; err != nil || page.Next == "" {
			return all, err
		}
	}
}

// UseListedContent runs use, which needs the content of files from a listing. Unlike Stat, List can return
// a file whose content the index does not know yet. After a miss it therefore calls Stat, and use again.
func UseListedContent(ctx context.Context, source FileSource, listed []core.File, use func() error) error {
	useErr := use()
	if !errors.Is(useErr, core.ErrContentMissing) {
		return useErr
	}
	for _, file := range listed {
		current, err := source.Stat(ctx, file.Path)
		if err != nil || current.Fingerprint != file.Fingerprint {
			return cmp.Or(IgnoreNotFound(err), useErr)
		}
	}
	return use()
}

// IgnoreNotFound returns err, unless it is core.ErrNotFound.
func IgnoreNotFound(err error) error {
	if errors.Is(err, core.ErrNotFound) {
		return nil
	}
	return err
}

// DeleteConcurrently returns the result of deleteItem for each of items. The deletes share log writes.
func DeleteConcurrently[Item any](items []Item, deleteItem func(Item) error) []error {
	const maxConcurrency = 64
	errs := make([]error, len(items))
	var group errgroup.Group
	group.SetLimit(maxConcurrency)
	for index, item := range items {
		group.Go(func() error {
			errs[index] = deleteItem(item)
			return nil
		})
	}
	_ = group.Wait() // Every goroutine returns nil.
	return errs
}
