package content

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// maxSurplusAttempts bounds the attempts that a hedge runs beyond those it requires.
const maxSurplusAttempts = 2

// hedge runs an operation on several nodes until it has succeeded on requiredCount of them. It
// starts a further attempt when one fails, and after each delay.
type hedge[Result any] struct {
	requiredCount int
	// spareCount, if higher, replaces maxSurplusAttempts.
	spareCount int
	delay      time.Duration
	// selectNode returns a node that it has not returned before. It is given the nodes whose
	// attempts have succeeded, followed by those whose attempts are running.
	selectNode nodeSelector
	// attempt runs on its own goroutine, and may outlive runAttempts, whose return ends ctx.
	attempt func(ctx context.Context, node core.NodeID) (Result, error)
	// discard, if set, releases a result that arrives too late.
	discard func(Result)
}

type nodeSelector func(active []core.NodeID) (core.NodeID, bool)

// newListSelector returns nodes in order.
func newListSelector(nodes []core.NodeID) nodeSelector {
	return func([]core.NodeID) (node core.NodeID, ok bool) {
		if len(nodes) == 0 {
			return 0, false
		}
		node, nodes = nodes[0], nodes[1:]
		return node, true
	}
}

type outcome[Result any] struct {
	node   core.NodeID
	result Result
	err    error
}

// runAttempts returns the results so far, with a *hedgeError if they are fewer than requiredCount. It
// records failed and overtaken nodes in peers.
func (h hedge[Result]) runAttempts(ctx context.Context, peers *peerTable) ([]Result, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome[Result])
	ticker := time.NewTicker(h.delay)
	defer ticker.Stop()
	var results []Result
	var succeeded, running, overtaken []core.NodeID
	var failures []error
	for surplusCount := 0; len(results) < h.requiredCount; {
		for len(results)+len(running) < h.requiredCount+surplusCount && ctx.Err() == nil {
			node, ok := h.selectNode(slices.Concat(succeeded, running))
			if !ok {
				break
			}
			running = append(running, node)
			peers.addLoad(node, 1)
			go h.runAttempt(ctx, peers, node, outcomes)
		}
		if ctx.Err() != nil || len(results)+len(running) < h.requiredCount {
			return results, &hedgeError{requiredCount: h.requiredCount, failures: failures, contextErr: ctx.Err()}
		}
		select {
		case <-ctx.Done():
		case <-ticker.C:
			surplusCount = min(surplusCount+1, max(h.spareCount, maxSurplusAttempts))
		case finished := <-outcomes:
			index := slices.Index(running, finished.node)
			if finished.err == nil {
				results, succeeded = append(results, finished.result), append(succeeded, finished.node)
				overtaken = slices.Clone(running[:index])
			} else if ctx.Err() == nil {
				failures = append(failures, fmt.Errorf("node %s: %w", finished.node, finished.err))
				peers.recordFailure(finished.node, finished.err)
			}
			running = slices.Delete(running, index, index+1)
		}
	}
	for _, node := range overtaken {
		peers.markSlow(node)
	}
	return results, nil
}

func (h hedge[Result]) runAttempt(
	ctx context.Context, peers *peerTable, node core.NodeID, outcomes chan<- outcome[Result],
) {
	result, err := h.attempt(ctx, node)
	peers.addLoad(node, -1)
	select {
	case outcomes <- outcome[Result]{node: node, result: result, err: err}:
	case <-ctx.Done():
		if err == nil && h.discard != nil {
			h.discard(result)
		}
	}
}

// hedgeError has the class that all of its failures share, and otherwise core.ErrUnavailable.
type hedgeError struct {
	requiredCount int
	failures      []error
	contextErr    error
}

func (e *hedgeError) Unwrap() []error {
	switch {
	case e.contextErr != nil:
		return []error{core.ErrUnavailable, e.contextErr}
	case e.matchesAll(blob.IsLost):
		return []error{core.ErrContentMissing}
	case e.matchesAll(isNoSpace):
		return []error{core.ErrNoSpace}
	}
	return []error{core.ErrUnavailable}
}

func (e *hedgeError) matchesAll(matches func(error) bool) bool {
	return len(e.failures) > 0 && !slices.ContainsFunc(e.failures, func(err error) bool { return !matches(err) })
}

func (e *hedgeError) Error() string {
	classes := e.Unwrap()
	parts := []string{fmt.Sprintf("%v: too few hosts succeeded (%d required)", classes[0], e.requiredCount)}
	for _, err := range slices.Concat(classes[1:], e.failures) {
		parts = append(parts, err.Error())
	}
	return strings.Join(parts, "; ")
}

func isNoSpace(err error) bool { return errors.Is(err, core.ErrNoSpace) }
