package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/command/compare"
)

var errDiffers = errors.New("the cluster has another version, which stays without --overwrite")

// RestoreMode holds the parameters that only Restore has.
type RestoreMode struct {
	// Overwrites replaces the paths, tags and policies that the cluster has in another version.
	Overwrites    bool
	SkipsPolicies bool
}

// RestoreResult counts what the cluster now has as in the backup.
type RestoreResult struct {
	ID string `json:"id"`
	Counts
	PolicyCount int64 `json:"policy_count"`
	// FailedCount is the number of items that are damaged in the backup, or were not overwritten.
	FailedCount int64 `json:"failed_count"`
}

type restorer struct {
	*job
	remote  *client.Client
	mode    RestoreMode
	isAdmin bool
	canLink bool
	// uploaded holds contents that this run has saved.
	uploaded *lru.Cache[content, struct{}]
	// result is guarded by job.mu.
	result RestoreResult
}

// Restore saves the records of a backup, and deletes nothing. Each save declares its hash, so the cluster
// refuses damaged bytes. Restore continues with the other records, and then returns a result and an error.
func Restore(
	ctx context.Context, remote *client.Client, summary *Summary, options Options, mode RestoreMode,
) (*RestoreResult, error) {
	grants, err := fetchGrants(ctx, remote)
	if err != nil {
		return nil, err
	}
	r := restorer{job: newJob(options), remote: remote, mode: mode, result: RestoreResult{ID: summary.ID}}
	r.isAdmin, r.canLink = slices.Contains(grants, "admin"), slices.Contains(grants, "link")
	r.uploaded, _ = lru.New[content, struct{}](recentContentCount) // fails only for a size below 1
	if !r.isAdmin {
		options.OnWarning(errors.New("modification times and S3 headers are left out, " +
			"because the token lacks the admin grant"))
	}
	if summary.LostCount > 0 {
		options.OnWarning(fmt.Errorf("the backup lacks %d lost files or images, which an earlier one may have",
			summary.LostCount))
	}
	plan, err := r.planPolicies(ctx, summary)
	if err != nil {
		return nil, err
	}
	if err := r.setPolicies(ctx, plan.beforeData); err != nil {
		return nil, err
	}
	if err := r.visitSegments(ctx, summary, r.restoreSegment); err != nil {
		return nil, err
	}
	if err := r.setPolicies(ctx, plan.afterData); err != nil {
		return nil, err
	}
	if r.result.FailedCount = r.failureCount; r.failureCount > 0 {
		return &r.result, fmt.Errorf("the restore left out %d items", r.failureCount)
	}
	return &r.result, nil
}

// planStages groups records into stages that must run in order. The sequences of one stage are independent.
// The tags of a repository form one sequence, so that they keep the order of their ages.
func planStages(records []record) (stages [][][]record) {
	sequencesByHeight, tagsByRepository := map[int][][]record{}, map[string][]record{}
	for _, r := range records {
		switch {
		case r.Tag != nil:
			tagsByRepository[r.Tag.Repository] = append(tagsByRepository[r.Tag.Repository], r)
		case r.Image != nil:
			sequencesByHeight[r.Image.Height] = append(sequencesByHeight[r.Image.Height], []record{r})
		default:
			sequencesByHeight[0] = append(sequencesByHeight[0], []record{r})
		}
	}
	for _, height := range slices.Sorted(maps.Keys(sequencesByHeight)) {
		stages = append(stages, sequencesByHeight[height])
	}
	return append(stages, slices.Collect(maps.Values(tagsByRepository)))
}

func (r *restorer) restoreSegment(ctx context.Context, records []record) error {
	records, err := r.restoreSmallFiles(ctx, records)
	if err != nil {
		return err
	}
	for _, sequences := range planStages(records) {
		err := r.runParallel(ctx, len(sequences), func(ctx context.Context, index int) error {
			return r.restoreSequence(ctx, sequences[index])
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *restorer) restoreSequence(ctx context.Context, records []record) error {
	for _, item := range records {
		if err := r.recordOutcome(item, r.restoreRecord(ctx, item)); err != nil {
			return err
		}
	}
	return nil
}

// recordOutcome returns err if it must end the run.
func (r *restorer) recordOutcome(item record, err error) error {
	switch {
	case err == nil:
		r.reportProgress(item)
		r.mu.Lock()
		defer r.mu.Unlock()
		r.result.addRecord(item)
	case errors.Is(err, client.ErrHashMismatch), errors.Is(err, client.ErrContentMissing):
		r.reportFailure(item.getName(), fmt.Errorf("%w: %w", errDamaged, err))
	case errors.Is(err, errDamaged), errors.Is(err, errDiffers), errors.Is(err, client.ErrImmutable):
		r.reportFailure(item.getName(), err)
	default:
		return err
	}
	return nil
}

func (r *restorer) restoreRecord(ctx context.Context, item record) error {
	switch {
	case item.Image != nil:
		return r.restoreImage(ctx, item.Image)
	case item.Tag != nil:
		return r.restoreTag(ctx, item.Tag)
	}
	return r.restoreFile(ctx, item.File)
}

func (r *restorer) uploadContent(ctx context.Context, item content, upload func(io.Reader) error) error {
	return r.runTransfer(ctx, item.Size, func() error { return useContent(ctx, r.Store, item, upload) })
}

func (r *restorer) restoreFile(ctx context.Context, file *client.File) error {
	return r.resolvePrecondition(ctx, file, r.saveFile(ctx, file, r.buildOptions(file)))
}

func (r *restorer) buildOptions(file *client.File) *client.WriteOptions {
	options := &client.WriteOptions{SHA256: file.SHA256, ContentType: file.ContentType, Metadata: file.Metadata}
	if r.isAdmin {
		options.Modified, options.Headers = file.Modified, file.Headers
	}
	if !r.mode.Overwrites {
		options.IfNoneMatch = "*"
	}
	return options
}

// resolvePrecondition returns saveErr, unless the save found an existing path. That is a success if it equals file.
func (r *restorer) resolvePrecondition(ctx context.Context, file *client.File, saveErr error) error {
	if !errors.Is(saveErr, client.ErrPrecondition) {
		return saveErr
	}
	existing, err := compare.StatWithHeaders(ctx, r.remote, file.Path)
	if err != nil {
		return err
	}
	if !r.isAdmin { // This token restores no headers.
		existing.Headers = file.Headers
	}
	if difference := compare.FindDifference(&existing, file); difference != "" {
		return fmt.Errorf("%w: its %s differs", errDiffers, difference)
	}
	return nil
}

// saveFile links a duplicate, which spares the store two requests.
func (r *restorer) saveFile(ctx context.Context, file *client.File, options *client.WriteOptions) error {
	if _, isDuplicate := r.uploaded.Get(getContent(file)); isDuplicate && r.canLink {
		if _, err := r.remote.Link(ctx, file.Path, file.SHA256, options); !errors.Is(err, client.ErrContentMissing) {
			return err
		}
	}
	return r.uploadFile(ctx, file, options)
}

func (r *restorer) uploadFile(ctx context.Context, file *client.File, options *client.WriteOptions) error {
	return r.uploadContent(ctx, getContent(file), func(source io.Reader) error {
		_, err := r.remote.Put(ctx, file.Path, source, options)
		if err == nil {
			r.uploaded.Add(getContent(file), struct{}{})
		}
		return err
	})
}

func (r *restorer) restoreImage(ctx context.Context, image *imageRecord) error {
	for _, blob := range image.Blobs {
		err := r.uploadContent(ctx, blob.content, func(source io.Reader) error {
			return r.remote.PutBlob(ctx, image.Repository, blob.Digest, source)
		})
		if err != nil {
			return err
		}
	}
	data, err := readVerified(ctx, r.Store, image.content)
	if err != nil {
		return err
	}
	return r.remote.PutManifest(ctx, image.Repository, client.Manifest{
		Digest: image.Digest, MediaType: image.MediaType, Data: data,
	})
}

func (r *restorer) restoreTag(ctx context.Context, tag *tagRecord) error {
	if existing, err := r.remote.GetManifest(ctx, tag.Repository, tag.Name); err == nil {
		_ = existing.Close()
		if existing.SHA256 == tag.SHA256 {
			return nil
		} else if !r.mode.Overwrites {
			return errDiffers
		}
	} else if ignoreAbsence(err) != nil {
		return err
	}
	data, err := readVerified(ctx, r.Store, tag.content)
	if err != nil {
		return err
	}
	return r.remote.PutManifest(ctx, tag.Repository,
		client.Manifest{Digest: tag.Digest, MediaType: tag.MediaType, Data: data}, tag.Name)
}
