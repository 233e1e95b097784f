package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/wutong-build/dedupvol/client"
)

const maxUploadAttempts = 3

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
	// PausedRules has the prefixes of the retention rules that overlap the restore, and wait to be resumed.
	PausedRules []string `json:"paused_rules,omitempty"`
}

type restorer struct {
	*job
	remote  *client.Client
	mode    RestoreMode
	isAdmin bool
	canLink bool
	// uploaded holds contents that this run has sent, and confirmed those that selectIntact has found intact.
	uploaded, confirmed *lru.Cache[content, struct{}]
	summary             *Summary
	// initialPolicies holds the cluster's policies from before the data.
	initialPolicies map[policyKind][]policy
	// result is guarded by job.mu.
	result RestoreResult
}

// Restore saves the records of a backup, and deletes nothing. Each save declares its hash, so the cluster
// refuses damaged bytes. Restore continues with the other records, and then returns a result and an error.
func Restore(
	ctx context.Context, remote *client.Client, summary *Summary, options Options, mode RestoreMode,
) (*RestoreResult, error) {
	ctx = client.VerifyDuplicates(client.KeepLastRead(ctx))
	grants, err := fetchGrants(ctx, remote)
	if err != nil {
		return nil, err
	}
	r := restorer{job: newJob(options), remote: remote, mode: mode, summary: summary}
	r.result.ID = summary.ID
	r.isAdmin, r.canLink = slices.Contains(grants, "admin"), slices.Contains(grants, "link")
	r.uploaded, _ = lru.New[content, struct{}](recentContentCount) // fails only for a size below 1
	r.confirmed, _ = lru.New[content, struct{}](recentContentCount)
	if !r.isAdmin {
		options.OnWarning(errors.New("retention is not paused and S3 headers are left out, because the token lacks the admin grant"))
	}
	if summary.LostCount > 0 {
		options.OnWarning(fmt.Errorf("the backup lacks %d lost files or images, which an earlier one may have",
			summary.LostCount))
	}
	if err := r.prepareRetention(ctx); err != nil {
		return nil, err
	}
	if err := r.visitSegments(ctx, summary, r.restoreSegment); err != nil {
		return nil, err
	}
	for _, kind := range []policyKind{protectionKind, quotaKind} {
		if err := r.restorePolicies(ctx, kind); err != nil {
			return nil, err
		}
	}
	if r.result.FailedCount = r.failureCount; r.failureCount > 0 {
		return &r.result, fmt.Errorf("the restore left out %d items", r.failureCount)
	}
	return &r.result, nil
}

// planStages groups records into stages that must run in order. The sequences of one stage are independent.
// The tags of a manifest form one sequence, because each push of one rewrites it.
func planStages(records []record) (stages [][][]record) {
	sequencesByHeight, tagsByImage := map[int][][]record{}, map[string][]record{}
	for _, r := range records {
		switch {
		case r.Tag != nil:
			image := r.Tag.Repository + "@" + r.Tag.Digest
			tagsByImage[image] = append(tagsByImage[image], r)
		case r.Image != nil:
			sequencesByHeight[r.Image.Height] = append(sequencesByHeight[r.Image.Height], []record{r})
		default:
			sequencesByHeight[0] = append(sequencesByHeight[0], []record{r})
		}
	}
	for _, height := range slices.Sorted(maps.Keys(sequencesByHeight)) {
		stages = append(stages, sequencesByHeight[height])
	}
	return append(stages, slices.Collect(maps.Values(tagsByImage)))
}

func (r *restorer) restoreSegment(ctx context.Context, records []record) error {
	records, err := r.restoreIdenticalFiles(ctx, records)
	if err == nil {
		records, err = r.restoreSmallFiles(ctx, records)
	}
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
		if err := r.recordOutcome(ctx, item, r.restoreRecord(ctx, item)); err != nil {
			return err
		}
	}
	return nil
}

// recordOutcome returns err if it must end the run.
func (r *restorer) recordOutcome(ctx context.Context, item record, err error) error {
	switch {
	case err == nil:
		r.reportProgress(item)
		r.mu.Lock()
		defer r.mu.Unlock()
		r.result.addRecord(item)
	case errors.Is(err, client.ErrHashMismatch), errors.Is(err, client.ErrContentMissing):
		r.reportFailure(item.getName(), fmt.Errorf("%w: %w", errDamaged, err))
	case errors.Is(err, errDamaged), errors.Is(err, errDiffers), errors.Is(err, errUnstable), IsRefusal(err):
		r.reportFailure(item.getName(), err)
	case errors.Is(err, client.ErrNoProgress) && r.remote.CallJSON(ctx, http.MethodGet, "/-/ready", nil, nil) == nil:
		r.reportFailure(item.getName(), err) // The cluster takes other saves.
	default:
		return err
	}
	return nil
}

// IsRefusal reports whether the cluster has refused one item, and may accept others.
func IsRefusal(err error) bool {
	status := getStatus(err)
	return status/100 == 4 && status != http.StatusUnauthorized && status != http.StatusTooManyRequests ||
		status == http.StatusInsufficientStorage || errors.Is(err, client.ErrCorrupt)
}

func (r *restorer) restoreRecord(ctx context.Context, item record) error {
	switch {
	case item.Image != nil:
		return r.restoreImage(ctx, item.Image)
	case item.Tag != nil:
		return r.restoreTag(ctx, item.Tag)
	case item.Tree != nil:
		return r.runForTree(ctx, func() error { return r.restoreTree(ctx, item.Tree) })
	}
	return r.restoreFile(ctx, item.File)
}

// uploadContent repeats an upload that has timed out while the store resumed a read.
func (r *restorer) uploadContent(ctx context.Context, item content, upload func(io.Reader) error) (err error) {
	for range maxUploadAttempts {
		err = r.runTransfer(ctx, item.Size, func() error { return useContent(ctx, r.Store, item, upload) })
		isTimeout := errors.Is(err, client.ErrNoProgress) ||
			getStatus(err) == http.StatusBadRequest && !errors.Is(err, client.ErrHashMismatch)
		if !isTimeout || !errors.Is(err, errDelayed) {
			break
		}
	}
	return err
}
