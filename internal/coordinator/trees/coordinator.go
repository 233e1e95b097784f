// Package trees saves, reads and copies directory trees. volume.Volume deletes their links as any other. See
// journal/tree-reclamation.md for the protocol.
//
// It checks no access: a caller may name any stored content, as with the link grant.
//
// Invariants:
//   - A command carries the lowest epoch of the evidence for what it names, and never the current one.
//   - A node is staged only after it was verified against its children, and the index lists the blobs of its files.
//   - A link follows a probe of every file and node of its tree.
package trees

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/service/watermark"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
)

const (
	// maxAttempts bounds the repetitions of a command that was fenced.
	maxAttempts = 8
	// leaseEpochCount is the lifetime of a lease: 2 minutes by default.
	leaseEpochCount = 12
)

// Config holds the dependencies of a Coordinator.
type Config struct {
	Router    *routing.Router
	Volume    *volume.Volume
	Watermark *watermark.Tracker
	// IsReclaimSuspended returns true while a forced recovery may have lost subtrees or child lists.
	IsReclaimSuspended func() bool
}

// Coordinator performs the requests for trees on one node. It is safe for concurrent use.
type Coordinator struct {
	config    Config
	epochs    *core.EpochClock
	namespace namespace.Client
	index     *index.Client
}

// New returns a Coordinator.
func New(config Config) *Coordinator {
	return &Coordinator{
		config: config, epochs: config.Router.Endpoint().Epochs(),
		namespace: namespace.NewClient(config.Router), index: index.NewClient(config.Router),
	}
}

func (c *Coordinator) getLeaseLifetime() time.Duration { return leaseEpochCount * c.epochs.Interval() }

// checkAvailability precedes each command that adds a ref.
func (c *Coordinator) checkAvailability() error {
	if c.config.IsReclaimSuspended() {
		return fmt.Errorf("%w: trees cannot be used while a forced recovery has suspended reclamation", core.ErrUnavailable)
	}
	return c.config.Router.Endpoint().Versions().Require(core.Version5, "trees")
}

// retryFenced calls attempt until it returns something other than core.ErrFenced. attempt gathers its evidence anew.
func (c *Coordinator) retryFenced(ctx context.Context, attempt func() error) error {
	for attemptCount := range maxAttempts {
		// A floor can be one epoch ahead of all evidence.
		core.Sleep(ctx, c.epochs.Interval()*time.Duration(attemptCount*(attemptCount-1))/(maxAttempts*maxAttempts))
		if err := c.checkAvailability(); err != nil {
			return err
		}
		if err := attempt(); !errors.Is(err, core.ErrFenced) {
			return err
		}
		coverage.Mark("command of a tree was fenced")
	}
	return fmt.Errorf("%w: a command for the tree was fenced %d times", core.ErrUnavailable, maxAttempts)
}

// refuseUnknown reclassifies the failure of a command that changes no path, whatever became of it.
func refuseUnknown(err error) error {
	if errors.Is(err, core.ErrOutcomeUnknown) {
		return fmt.Errorf("%w: a shard did not answer (%s)", core.ErrUnavailable, err.Error())
	}
	return err
}

// resolveTree returns core.ErrInvalid if path names a file.
func (c *Coordinator) resolveTree(ctx context.Context, path core.Path) (namespace.Resolution, error) {
	if err := path.Validate(); err != nil {
		return namespace.Resolution{}, err
	}
	resolved, err := c.namespace.Resolve(ctx, path)
	if err == nil && resolved.File.Tree == nil {
		err = fmt.Errorf("%w: path %q %w", core.ErrInvalid, path, errNotTree)
	}
	return resolved, err
}

var errNotTree = errors.New("names a file, not a directory tree")

// isAbsent reports whether err means that resolveTree has found no tree.
func isAbsent(err error) bool { return errors.Is(err, core.ErrNotFound) || errors.Is(err, errNotTree) }

// refreshEvidence returns the epochs of the subtrees that exist. known has the evidence that the caller has already. A
// subtree whose child list is still queued keeps that, since the index cannot renew it.
func (c *Coordinator) refreshEvidence(
	ctx context.Context, subtrees []core.Fingerprint, known map[core.Fingerprint]core.Epoch,
) (map[core.Fingerprint]core.Epoch, error) {
	isRecent := func(fingerprint core.Fingerprint) bool { return c.config.Watermark.IsRecent(known[fingerprint]) }
	for _, request := range []func(context.Context, []core.Fingerprint) []index.SubtreeAnswer{
		c.index.LookupSubtrees, c.index.RenewSubtrees,
	} {
		var registered []core.Fingerprint
		subtrees = slices.DeleteFunc(slices.Clone(subtrees), isRecent)
		for position, answer := range request(ctx, subtrees) {
			switch fingerprint := subtrees[position]; {
			case answer.Err == nil:
				known[fingerprint] = max(known[fingerprint], answer.Subtree.ReleaseEpoch)
				registered = append(registered, fingerprint)
			case !errors.Is(answer.Err, core.ErrContentMissing):
				return nil, refuseUnknown(answer.Err)
			}
		}
		subtrees = registered
	}
	return known, nil
}
