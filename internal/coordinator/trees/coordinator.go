// Package trees saves, reads and copies directory trees. volume.Volume deletes their links as any other. See
// docs/internals/trees.md for the protocol.
//
// It keeps no state between requests, apart from caches. Callers check the grants of a token and its proofs.
//
// Invariants:
//   - A command carries the lowest epoch of the evidence for what it names, and never the current one.
//   - A node is staged only after it was verified against its children, and the index lists the blobs of its files.
//   - A link follows the check of its tree (safety rule 7).
package trees

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
)

// maxAttempts bounds the repetitions of a command that was fenced.
const maxAttempts = 8

// ErrNotTree accompanies core.ErrInvalid in the refusal of a file where a tree is required.
var ErrNotTree = errors.New("names a file, not a directory tree")

// Config holds the dependencies of a Coordinator.
type Config struct {
	Router *routing.Router
	Volume *volume.Volume
	// GetGeneration returns that of a new core.TreeMark, or zero while a forced recovery suspends reclamation.
	GetGeneration func() uint64
}

// Coordinator performs the requests for trees on one node. It is safe for concurrent use.
type Coordinator struct {
	config    Config
	epochs    *core.EpochClock
	namespace namespace.Client
	index     *index.Client
	nodes     *nodeCache
}

// New returns a Coordinator.
func New(config Config) *Coordinator {
	return &Coordinator{
		config: config, epochs: config.Router.Endpoint().Epochs(), nodes: newNodeCache(config.Volume),
		namespace: namespace.NewClient(config.Router), index: index.NewClient(config.Router),
	}
}

func (c *Coordinator) requireVersion() error {
	return c.config.Router.Endpoint().Versions().Require(core.Version5, "trees")
}

// getGeneration precedes the gathering of evidence for a save or a copy.
func (c *Coordinator) getGeneration() (uint64, error) {
	generation := c.config.GetGeneration()
	if generation == 0 {
		return 0, fmt.Errorf("%w: trees cannot be saved or copied until `dedupvol recover resume` has ended the forced recovery",
			core.ErrUnavailable)
	}
	return generation, c.requireVersion()
}

// retryFenced calls attempt until it returns something other than core.ErrFenced. attempt gathers its evidence anew.
func (c *Coordinator) retryFenced(ctx context.Context, attempt func(context.Context) error) error {
	attemptCtx := ctx
	for attemptCount := range maxAttempts {
		if attemptCount > 1 { // A floor can be one epoch ahead of all evidence.
			core.Sleep(ctx, c.epochs.Interval()*time.Duration(attemptCount*(attemptCount-1))/(maxAttempts*maxAttempts))
		}
		if attemptCount > 0 {
			attemptCtx = volume.RequireEpoch(ctx, c.epochs.Now())
		}
		if err := attempt(attemptCtx); !errors.Is(err, core.ErrFenced) {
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

// statTree returns ErrNotTree if path names a file.
func (c *Coordinator) statTree(ctx context.Context, path core.Path) (core.File, error) {
	file, err := c.config.Volume.Stat(ctx, path)
	if err == nil && file.Tree == nil {
		err = fmt.Errorf("%w: path %q %w", core.ErrInvalid, path, ErrNotTree)
	}
	return file, err
}

// findBase returns nil unless path names a tree. The use of a base is no read for retention.
func (c *Coordinator) findBase(ctx context.Context, path core.Path) (*core.File, error) {
	if path == "" {
		return nil, nil
	}
	switch file, err := c.statTree(volume.KeepLastRead(ctx), path); {
	case errors.Is(err, core.ErrNotFound), errors.Is(err, ErrNotTree):
		return nil, nil
	case err != nil:
		return nil, err
	default:
		return &file, nil
	}
}
