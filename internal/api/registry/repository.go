package registry

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"regexp"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	// rootPrefix includes the version of the path layout.
	rootPrefix    = core.RegistryPrefix
	maxNameLength = 255
	// maxParallelism bounds the concurrent volume operations of one request.
	maxParallelism = 16
)

// The keys of core.Attributes.Metadata.
const (
	keyClaimant    = "claimant"
	keyDigest      = core.DigestKey
	keyFingerprint = "fingerprint"
	keyGeneration  = "generation"
	keyOffset      = "offset"
	keyPlaceholder = "placeholder"
	keyRepository  = "repository"
	// keyHasParentEntries marks a manifest that wrote the parent entries of its children, if it has any.
	keyHasParentEntries = "has-parent-entries"
	// keyIsReferrer is "true" if the tag that a manifest last gained or lost attaches it to another one, as for a
	// signature, "false" for any other tag, or else neverTaggedMark. Disk format 3 and its backups do not have it.
	keyIsReferrer = "is-referrer"
	// keyMayRollBack marks a manifest from the trash until a writer's HEAD has rewritten it. A restore that is refused
	// deletes the manifests that no other request has written.
	keyMayRollBack = "may-roll-back"
	// keyEstimateSource marks a tag that core.Version4 has restored from a backup without times.
	keyEstimateSource = "estimate-source"
	// keyIsDeleting marks the version of a lease that a delete of its blob may replace.
	keyIsDeleting = "is-deleting"
)

var namePattern = regexp.MustCompile(`^[a-z0-9]+(([._/]|__|-+)[a-z0-9]+)*$`)

// repository is the stored state of one repository name. In a request, volume is its access.Session.
type repository struct {
	volume access.Volume
	name   string
}

func openRepository(volume access.Volume, name string) (repository, error) {
	if len(name) > maxNameLength || !namePattern.MatchString(name) {
		return repository{}, fmt.Errorf("%w: %.300q must match %s and have at most %d bytes",
			errNameInvalid, name, namePattern, maxNameLength)
	}
	return repository{volume, name}, nil
}

// getPolicyPath returns the path against which the prefixes of tokens and policies are matched.
func (r repository) getPolicyPath() core.Path { return core.Path(r.name + "/") }

// joinPath returns a hidden path of the repository. No name contains the separating colon.
func (r repository) joinPath(elements ...string) core.Path {
	return rootPrefix + core.Path(r.name+":"+strings.Join(elements, "/"))
}

// putPlaceholder saves an expiring marker that readers treat as an absent file.
func (r repository) putPlaceholder(
	ctx context.Context, path core.Path, precondition core.Precondition,
) (core.File, error) {
	return r.putExpiringPlaceholder(ctx, path, precondition, leaseLifetime)
}

func (r repository) putExpiringPlaceholder(
	ctx context.Context, path core.Path, precondition core.Precondition, lifetime time.Duration,
) (core.File, error) {
	attributes := core.Attributes{Metadata: map[string]string{keyPlaceholder: "true"}}
	target := volume.Target{Path: path, Precondition: precondition, Attributes: attributes, Lifetime: lifetime}
	return access.SaveMarker(ctx, r.volume, target)
}

func isPlaceholder(file core.File) bool { return file.Attributes.Metadata[keyPlaceholder] != "" }

// linkContent saves the content of source at target.
func (r repository) linkContent(ctx context.Context, target volume.Target, source core.File) error {
	_, err := r.saveLink(ctx, target, source)
	return err
}

// saveLink is linkContent that returns the new file.
func (r repository) saveLink(ctx context.Context, target volume.Target, source core.File) (core.File, error) {
	var result volume.SaveResult
	err := access.UseListedContent(ctx, r.volume, []core.File{source}, func() (err error) {
		request := volume.LinkRequest{Target: target, Fingerprint: source.Fingerprint, Size: source.Size, Source: source.Path}
		result, err = r.volume.Link(ctx, request)
		return err
	})
	return result.File, err
}

// newRewriteTarget describes the next version of file, with the same times of modification and creation. Its save
// restarts the age under a retention rule, and fails if file is no longer current.
func newRewriteTarget(file core.File) volume.Target {
	target := volume.Target{
		Path: file.Path, Attributes: file.Attributes, Modified: file.Modified,
		Precondition: core.Precondition{Ref: file.Ref},
	}
	target.Attributes.Metadata = map[string]string{}
	maps.Copy(target.Attributes.Metadata, file.Attributes.Metadata)
	return target
}

// keepTrashMark gives the IsFromTrash of file to target, which rewrites it.
func keepTrashMark(target *volume.Target, file core.File) {
	if file.IsFromTrash {
		target.FallbackTrashAge = leaseLifetime // Any age keeps that mark, and an identical link is never trashed.
	}
}

// deleteIfCurrent removes file.Path unless it is absent or, for a nonzero file.Ref, was overwritten.
func (r repository) deleteIfCurrent(ctx context.Context, file core.File) error {
	request := volume.DeleteRequest{
		Path: file.Path, Precondition: core.Precondition{Ref: file.Ref}, IsCleanup: isPlaceholder(file),
	}
	return ignoreConflict(r.volume.Delete(ctx, request))
}

// isConflict reports whether err means that another request has changed or deleted a path.
func isConflict(err error) bool {
	return errors.Is(err, core.ErrNotFound) || errors.Is(err, core.ErrPrecondition)
}

func ignoreConflict(err error) error {
	if isConflict(err) {
		return nil
	}
	return err
}

// walkFiles yields the files of every page of a listing. An error is the last item.
func walkFiles(ctx context.Context, volume access.Volume, request core.ListRequest) iter.Seq2[core.File, error] {
	return func(yield func(core.File, error) bool) {
		for {
			listing, err := volume.List(ctx, request)
			if err != nil {
				yield(core.File{}, err)
				return
			}
			for _, file := range listing.Files {
				if !yield(file, nil) {
					return
				}
			}
			if request.After = listing.Next; request.After == "" {
				return
			}
		}
	}
}

// runParallel calls action for each item until one call fails. It waits for the calls in progress
// instead of canceling them, which would leave the outcome of their writes unknown.
func runParallel[T any](items []T, action func(index int, item T) error) error {
	group, failure := errgroup.WithContext(context.Background())
	group.SetLimit(maxParallelism)
	for index, item := range items {
		if failure.Err() != nil {
			break
		}
		group.Go(func() error { return action(index, item) })
	}
	return group.Wait()
}
