package registry

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/opencontainers/go-digest"
	imagespec "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/registry/descriptor"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
)

const (
	intentPrefix = rootPrefix + ":intents/"
	// maxReservationWait bounds the wait for another push of the same manifest, whose node may have died.
	maxReservationWait      = 5 * time.Second
	reservationPollInterval = 20 * time.Millisecond
	// oldPushAge is the age from which a push that a quota refuses takes another of its manifest for dead.
	oldPushAge = maxReservationWait / 2
	// maxQuotaAttempts bounds the attempts of such a push.
	maxQuotaAttempts = 4
)

// generation is one attempt to store a manifest. The package comment has its invariants.
type generation struct {
	repository
	id       string
	manifest *manifest
	// isUntagged spares a delete the search for tags, which reads all of the repository's.
	isUntagged bool
	// isNew is set during the attempt to commit the generation, which changes no tag.
	isNew bool
}

// loadGeneration returns the generation of a committed manifest or an intent, or core.ErrNotFound.
// If the manifest's bytes are lost, it has only a digest, and the intent of its delete is empty.
// It adds the parsed manifest to memory.
func (r repository) loadGeneration(
	ctx context.Context, file core.File, memory *admission.Reservation,
) (generation, error) {
	id := file.Attributes.Metadata[keyGeneration]
	lost := generation{repository: r, id: id, manifest: &manifest{digest: getDigest(file)}}
	if file.Size == 0 || r.isLost(ctx, file) {
		return lost, nil
	}
	if err := memory.Grow(ctx, file.Size*access.DocumentMemoryFactor); err != nil {
		return generation{}, err
	}
	m, err := r.readManifest(ctx, file)
	if core.IsLost(err) { // Only a read detects new corruption.
		return lost, nil
	}
	return generation{repository: r, id: id, manifest: m}, err
}

func (g generation) getPinPath(blobDigest digest.Digest) core.Path {
	return g.joinPath("blobs", blobDigest.String(), "pin-"+g.id)
}

// mapOwnedPaths maps each pin to the descriptors of its blob, and the parent and referrer entries to nil.
func (g generation) mapOwnedPaths() map[core.Path][]imagespec.Descriptor {
	owned := map[core.Path][]imagespec.Descriptor{}
	for _, blob := range g.manifest.listBlobs() {
		path := g.getPinPath(blob.Digest)
		owned[path] = append(owned[path], blob)
	}
	for _, child := range g.manifest.children {
		owned[g.getParentEntryPath(child.Digest)] = nil
	}
	if subject := g.manifest.Subject; subject != nil {
		owned[g.joinPath("referrers", subject.Digest.String(), g.manifest.digest.String(), g.id)] = nil
	}
	return owned
}

func (g generation) visitOwnedPaths(visit func(core.Path) error) error {
	paths := slices.Collect(maps.Keys(g.mapOwnedPaths()))
	return runParallel(paths, func(_ int, path core.Path) error { return visit(path) })
}

// newTarget describes a file of the generation that does not expire.
func (g generation) newTarget(path core.Path, precondition core.Precondition) volume.Target {
	return volume.Target{Path: path, Precondition: precondition, Attributes: core.Attributes{
		ContentType: g.manifest.MediaType,
		Metadata: map[string]string{
			keyRepository: g.name, keyDigest: g.manifest.digest.String(), keyGeneration: g.id,
		},
	}}
}

// storeManifest commits m, and returns its generation. It returns core.ErrPrecondition if a concurrent push, delete or
// sweep interfered, in which case the caller looks again.
func (r repository) storeManifest(ctx context.Context, m *manifest) (generation, error) {
	m, err := r.classifyItems(ctx, m)
	if err != nil {
		return generation{}, err
	}
	for attemptCount, isContended := 1, false; ; attemptCount++ {
		reservation, hasSeenOld, err := r.reserveManifest(ctx, m.digest)
		if err == nil {
			err = r.pruneTagsOfIntents(ctx, m.digest)
		}
		if err != nil {
			return generation{}, err
		}
		g := generation{repository: r, id: rand.Text(), manifest: m, isNew: true}
		// After a cancellation, each retry would pin all layers again and time out too. A canceled commit could also
		// apply without an answer, and so without the steps that follow it.
		detached := context.WithoutCancel(ctx)
		err = g.writeOwnedPaths(detached, g.mapOwnedPaths(), func(intent core.File) error {
			return g.commitManifest(detached, reservation, intent)
		})
		if g.isNew = false; !errors.Is(err, core.ErrQuotaExceeded) || attemptCount == maxQuotaAttempts {
			return g, err
		}
		// The pins of another push of m may have caused the refusal. Those of a dead node would stay until the sweep.
		if isContended = r.abortOldPushes(ctx, m.digest) || hasSeenOld || isContended; !isContended {
			return g, err
		}
		r.awaitFailedPushes(ctx, m.digest, time.Now().Add(maxReservationWait))
	}
}

// writeOwnedPaths writes a part of mapOwnedPaths and then calls commit, under one intent.
func (g generation) writeOwnedPaths(
	ctx context.Context, owned map[core.Path][]imagespec.Descriptor, commit func(intent core.File) error,
) error {
	// Every path starts as an expiring placeholder, and all later writes are conditional on it. So
	// once resolveIntent has deleted a path, no delayed write can recreate it without an expiry.
	paths := slices.Collect(maps.Keys(owned))
	err := runParallel(paths, func(_ int, path core.Path) error {
		_, err := g.putPlaceholder(ctx, path, core.Precondition{MustNotExist: true})
		return ignoreConflict(err)
	})
	if err != nil {
		return err
	}
	return g.runWithIntent(ctx, func(intent core.File) error {
		err := runParallel(paths, func(_ int, path core.Path) error { return g.fillPath(ctx, path, owned[path]) })
		if err != nil {
			return err
		}
		if err := g.retainChildren(ctx); err != nil {
			return err
		}
		return commit(intent)
	})
}

// commitManifest replaces previous, the file at the manifest's path, with the content of intent.
func (g generation) commitManifest(ctx context.Context, previous, intent core.File) error {
	target := g.newTarget(previous.Path, core.Precondition{Ref: previous.Ref})
	target.Attributes.Metadata[keyHasParentEntries] = "true"
	if g.manifest.referrerMark != "" {
		target.Attributes.Metadata[keyIsReferrer] = g.manifest.referrerMark
	}
	if g.manifest.isFromTrash {
		target.Attributes.Metadata[keyMayRollBack] = "true"
	}
	g.manifest.setRestoredTimes(&target)
	return g.linkContent(ctx, target, intent)
}

// reserveManifest returns the placeholder at a manifest's path, which concurrent pushes share and only one can
// replace. It returns core.ErrPrecondition if the manifest is committed. The pins of each generation count in the
// quotas, so it first lets the push that wrote the placeholder finish. hasSeenOld means that this reached oldPushAge.
func (r repository) reserveManifest(
	ctx context.Context, manifestDigest digest.Digest,
) (_ core.File, hasSeenOld bool, _ error) {
	path, deadline := r.getManifestPath(manifestDigest), time.Now().Add(maxReservationWait)
	for {
		file, err := r.putPlaceholder(ctx, path, core.Precondition{MustNotExist: true})
		if !errors.Is(err, core.ErrPrecondition) {
			return file, hasSeenOld, err
		}
		file, err = r.volume.Stat(ctx, path)
		for isPlaceholder(file) && time.Now().Before(deadline) && core.Sleep(ctx, reservationPollInterval) {
			hasSeenOld = hasSeenOld || hasMinAge(file, oldPushAge)
			file, err = r.volume.Stat(ctx, path)
		}
		if err == nil && !isPlaceholder(file) {
			err = fmt.Errorf("%w: another push has committed %s", core.ErrPrecondition, manifestDigest)
		}
		if !errors.Is(err, core.ErrNotFound) {
			return file, hasSeenOld, err
		}
		r.awaitFailedPushes(ctx, manifestDigest, deadline)
	}
}

// awaitFailedPushes waits until a manifest has no intent or has a new reservation, at most until deadline. A failed push
// removes the reservation before its pins, which count in the quotas until then.
func (r repository) awaitFailedPushes(ctx context.Context, manifestDigest digest.Digest, deadline time.Time) {
	for time.Now().Before(deadline) {
		intents, err := access.ListAll(ctx, r.volume, core.ListRequest{Prefix: intentPrefix})
		isOwn := func(intent core.File) bool { return r.isIntentFor(intent, manifestDigest) }
		if err != nil || !slices.ContainsFunc(intents.Files, isOwn) || !core.Sleep(ctx, reservationPollInterval) {
			return
		}
		if _, err := r.volume.Stat(ctx, r.getManifestPath(manifestDigest)); err == nil {
			return
		}
	}
}

func (r repository) isIntentFor(intent core.File, manifestDigest digest.Digest) bool {
	return intent.Attributes.Metadata[keyRepository] == r.name && getDigest(intent) == manifestDigest
}

// fillPath replaces the placeholder at one of mapOwnedPaths.
func (g generation) fillPath(ctx context.Context, path core.Path, descriptors []imagespec.Descriptor) error {
	target := g.newTarget(path, core.Precondition{MustExist: true})
	target.Attributes.ContentType = ""
	if descriptors == nil {
		_, err := access.SaveMarker(ctx, g.volume, target)
		return err
	}
	blob, findErr := g.retainBlob(ctx, descriptors[0].Digest)
	for _, descriptor := range descriptors {
		if err := checkReference(descriptor, blob, findErr); err != nil {
			return err
		}
	}
	if findErr != nil {
		return nil // an omitted foreign layer
	}
	return wrapLostReference(g.linkContent(ctx, target, blob))
}

// checkReference validates reference against the result of looking up its digest.
func checkReference(reference imagespec.Descriptor, file core.File, lookupErr error) error {
	switch {
	case errors.Is(lookupErr, errBlobUnknown) && descriptor.IsForeign(reference):
		return nil
	case errors.Is(lookupErr, errBlobUnknown), errors.Is(lookupErr, errManifestUnknown):
		return fmt.Errorf("%w: %s", errManifestBlobUnknown, reference.Digest)
	case lookupErr == nil && file.Size != reference.Size:
		return fmt.Errorf("%w: descriptor of %s has size %d, stored size is %d",
			errManifestInvalid, reference.Digest, reference.Size, file.Size)
	}
	return lookupErr
}

// deleteManifest removes a manifest, then its owned paths and its tags. It returns errManifestInUse
// if an index lists the manifest.
func (r repository) deleteManifest(ctx context.Context, file core.File) error {
	ctx = volume.MarkAuxiliary(ctx)
	if err := r.upgradeIndexes(ctx); err != nil {
		return err
	}
	for {
		err := r.deleteManifestVersion(ctx, file)
		if !isConflict(err) {
			return err
		}
		if file, err = r.statManifest(ctx, getDigest(file)); err != nil {
			return err
		}
	}
}

// deleteManifestVersion fails if the manifest was rewritten since file was read. That read must
// precede the search for parents: see retainChildren.
func (r repository) deleteManifestVersion(ctx context.Context, file core.File) error {
	if err := r.checkNoParent(ctx, getDigest(file)); err != nil {
		return err
	}
	memory := admission.NewReservation(ctx)
	defer memory.Release()
	g, err := r.loadGeneration(ctx, file, &memory)
	if err != nil {
		return err
	}
	return g.runWithIntent(ctx, func(core.File) error {
		return r.volume.Delete(ctx, volume.DeleteRequest{
			Path: file.Path, Precondition: core.Precondition{Ref: file.Ref},
		})
	})
}

// getIntentPrefix returns the prefix of the intents for the committed generations of a manifest.
func (r repository) getIntentPrefix(manifestDigest digest.Digest) core.Path {
	return intentPrefix + core.Path(r.name+":"+manifestDigest.String()+"/")
}

// runWithIntent records an intent, runs change and resolves the intent whatever the result. The
// intent holds the manifest's bytes, so a sweep can find the owned paths if this node dies.
func (g generation) runWithIntent(ctx context.Context, change func(intent core.File) error) error {
	// A client that disconnects must not leave its pins until the next sweep.
	ctx = context.WithoutCancel(ctx)
	prefix := g.getIntentPrefix(g.manifest.digest)
	if g.isNew {
		prefix = intentPrefix
	}
	intent, err := g.volume.Put(ctx, volume.PutRequest{
		Target: g.newTarget(prefix+core.Path(rand.Text()), core.Precondition{}),
		Body:   bytes.NewReader(g.manifest.content),
		Size:   int64(len(g.manifest.content)),
	})
	if err != nil {
		return err
	}
	changeErr := change(intent.File)
	resolve := g.resolveIntent
	if errors.Is(changeErr, core.ErrOutcomeUnknown) {
		resolve = g.abortIntent
	}
	if err := resolve(ctx, intent.File); err != nil && changeErr == nil {
		return fmt.Errorf("%w: clean up after changing manifest %s: %s",
			core.ErrOutcomeUnknown, g.manifest.digest, err.Error())
	}
	return changeErr
}

// abortIntent resolves an intent whose change may still apply. A delete that applied afterwards
// would leave owned paths that nothing names.
func (g generation) abortIntent(ctx context.Context, intent core.File) error {
	switch file, err := g.fenceDeletes(ctx, g.manifest.digest, renewal{cause: causeFence}); {
	case errors.Is(err, core.ErrContentMissing):
		// A lost manifest cannot be rewritten, so its intent stays until it is restored or deleted.
		if file.Attributes.Metadata[keyGeneration] == g.id {
			return nil
		}
	case err != nil && !errors.Is(err, errManifestUnknown):
		return err
	}
	return g.resolveIntent(ctx, intent)
}

// resolveIntent removes the generation's paths unless it is live, and then the intent. A push that
// is still running fails its preconditions and starts a new generation.
func (g generation) resolveIntent(ctx context.Context, intent core.File) error {
	isLive, err := g.fenceCommit(ctx)
	if err != nil {
		return err
	}
	if !isLive {
		if err := g.deleteOwnedPaths(ctx); err != nil {
			return err
		}
		if err := g.purgeUnlessTrashed(ctx); err != nil {
			return err
		}
	}
	if !isLive && !g.isUntagged {
		if err := g.pruneTags(ctx, g.manifest.digest); err != nil {
			return err
		}
	}
	return g.deleteIfCurrent(ctx, intent)
}

// deleteOwnedPaths searches the whole repository if the manifest that names the paths is lost.
func (g generation) deleteOwnedPaths(ctx context.Context) error {
	deletePath := func(path core.Path) error { return g.deleteIfCurrent(ctx, core.File{Path: path}) }
	if g.manifest.content != nil {
		return g.visitOwnedPaths(deletePath)
	}
	suffixes := map[string]string{"blobs": "/pin-" + g.id, "parents": "/" + g.id, "referrers": "/" + g.id}
	for directory, suffix := range suffixes {
		for file, err := range walkFiles(ctx, g.volume, core.ListRequest{Prefix: g.joinPath(directory, "")}) {
			if strings.HasSuffix(string(file.Path), suffix) {
				err = deletePath(file.Path)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// fenceCommit reports whether the generation is live. After false, it never will be: its commit is
// conditional on a placeholder that preceded its intent and no longer exists.
func (g generation) fenceCommit(ctx context.Context) (isLive bool, err error) {
	file, err := g.volume.Stat(ctx, g.getManifestPath(g.manifest.digest))
	if isPlaceholder(file) {
		if err := g.deleteIfCurrent(ctx, file); err != nil {
			return false, err
		}
		file, err = g.volume.Stat(ctx, file.Path)
	}
	if errors.Is(err, core.ErrNotFound) {
		return false, nil
	}
	return file.Attributes.Metadata[keyGeneration] == g.id, err
}
