package registry

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	imagespec "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/quota"
)

// ensureManifest returns the generation of m that was committed or renewed during this request.
func (c *Call) ensureManifest(ctx context.Context, m *manifest) (generation, error) {
	for attemptCount, start := 0, time.Now(); attemptCount < maxPushAttempts; {
		g, err := c.renewManifest(ctx, m)
		if errors.Is(err, core.ErrPrecondition) {
			attemptCount++
			continue
		} else if !errors.Is(err, errManifestUnknown) {
			return g, err
		}
		// Another request's attempt may predate this request's blobs, so only an own result counts, or the
		// refusal by a quota of an attempt that started after this request.
		isOwnAttempt, key := false, string(c.getManifestPath(m.digest))
		attemptStart, err, _ := c.registry.manifestPushes.Do(key, func() (_ any, err error) {
			isOwnAttempt = true
			attemptCount++
			attemptStart := time.Now()
			g, err = c.storeManifest(ctx, m)
			return attemptStart, err
		})
		if isOwnAttempt && !errors.Is(err, core.ErrPrecondition) {
			return g, err
		} else if errors.Is(err, core.ErrQuotaExceeded) && attemptStart.(time.Time).After(start) {
			return g, quota.HideUsage(err)
		}
	}
	return generation{}, fmt.Errorf("%w: manifest %s conflicted with concurrent requests %d times",
		core.ErrUnavailable, m.digest, maxPushAttempts)
}

// renewManifest repeats the push of a stored manifest. It returns errManifestUnknown for any other, and
// core.ErrPrecondition if a concurrent request interfered.
func (r repository) renewManifest(ctx context.Context, m *manifest) (generation, error) {
	file, err := r.statManifest(ctx, m.digest)
	if err == nil {
		m, err = r.classifyItems(ctx, m)
	}
	if err != nil {
		return generation{}, err
	}
	g := generation{repository: r, id: file.Attributes.Metadata[keyGeneration], manifest: m}
	if err := g.confirmManifest(ctx, file); err != nil {
		return g, err
	}
	missing, err := g.findMissingPaths(ctx)
	if err != nil {
		return g, err
	}
	fenceDeletes := func(core.File) error {
		change := m.newRenewal()
		change.content = m.content
		return g.checkLive(r.fenceDeletes(ctx, m.digest, change))
	}
	if len(missing) == 0 {
		return g, fenceDeletes(core.File{})
	}
	return g, g.writeOwnedPaths(ctx, missing, fenceDeletes)
}

// checkLive takes the result of a read of the manifest. It returns core.ErrPrecondition for another generation.
func (g generation) checkLive(file core.File, readErr error) error {
	if readErr == nil && file.Attributes.Metadata[keyGeneration] != g.id {
		return fmt.Errorf("%w: manifest %s was deleted and pushed again", core.ErrPrecondition, g.manifest.digest)
	}
	return readErr
}

// findMissingPaths returns the part of mapOwnedPaths that the earlier pushes of a live generation did not write,
// because the repository lacked a foreign layer, or had an item of unknown media type only as a blob or as a manifest.
// A forced recovery may have lost any part.
func (g generation) findMissingPaths(ctx context.Context) (map[core.Path][]imagespec.Descriptor, error) {
	missing := g.mapOwnedPaths()
	paths := slices.Collect(maps.Keys(missing))
	for index, outcome := range g.volume.StatAll(ctx, paths) {
		if err := access.IgnoreNotFound(outcome.Err); err != nil {
			return nil, err
		}
		if outcome.Err == nil && !isPlaceholder(outcome.File) {
			delete(missing, paths[index])
		}
	}
	return missing, nil
}
