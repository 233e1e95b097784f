// Package hedge runs an operation on further nodes when the first ones fail or are late.
package hedge

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/peerhealth"
)

// maxSurplusAttempts bounds the attempts that a hedge runs beyond those it requires.
const maxSurplusAttempts = 2

// Operation runs an operation on several nodes until it has succeeded on RequiredCount of them. It
// starts a further attempt when one fails, and after each delay, which grows by the round trip between sites.
type Operation[Result any] struct {
	RequiredCount int
	// DesiredCount, if higher, is the number of attempts that start at once. The operation then continues until that
	// many have succeeded, or no node is left.
	DesiredCount int
	// IsSufficient, if set, judges the nodes of the first RequiredCount results. If it is false, one more is required.
	IsSufficient func([]core.NodeID) bool
	// HedgesExtra lets a delay start further attempts also after RequiredCount have succeeded.
	HedgesExtra bool
	// SpareCount, if higher, replaces maxSurplusAttempts.
	SpareCount int
	Delay      time.Duration
	// SelectNode returns a node that it has not returned before. It is given the nodes whose
	// attempts have succeeded, followed by those whose attempts are running.
	SelectNode Selector
	// Attempt runs on its own goroutine, and may outlive RunAttempts, whose return ends ctx.
	Attempt func(ctx context.Context, node core.NodeID) (Result, error)
	// Discard, if set, releases a result that arrives too late.
	Discard func(Result)
	// OnResult, if set, gets each result that RunAttempts will return, as soon as it arrives.
	OnResult func(Result)
}

// Selector is the type of Operation.SelectNode. It returns false if no node is left.
type Selector func(active []core.NodeID) (core.NodeID, bool)

// NewListSelector returns nodes in order.
func NewListSelector(nodes []core.NodeID) Selector {
	return func([]core.NodeID) (node core.NodeID, ok bool) {
		if len(nodes) == 0 {
			return 0, false
		}
		node, nodes = nodes[0], nodes[1:]
		return node, true
	}
}

// Outcome is the result or the error of one attempt.
type Outcome[Result any] struct {
	node   core.NodeID
	Result Result
	Err    error
}

// RunAttempts returns the results so far, with a *hedgeError if they are fewer than RequiredCount. It
// records failed and overtaken nodes in peers.
func (h Operation[Result]) RunAttempts(ctx context.Context, peers *peerhealth.Tracker) ([]Result, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan Outcome[Result])
	ticker := time.NewTicker(h.Delay + peers.GetSiteRoundTrip())
	defer ticker.Stop()
	var results []Result
	var succeeded, running, overtaken []core.NodeID
	var failures []error
	desiredCount := max(h.DesiredCount, h.RequiredCount)
	for baseCount, surplusCount := h.RequiredCount, 0; len(results) < desiredCount; {
		if len(results) >= h.RequiredCount && baseCount < desiredCount {
			if baseCount, surplusCount = desiredCount, 0; !h.HedgesExtra {
				ticker.Stop()
			}
		}
		for len(results)+len(running) < max(desiredCount, baseCount+surplusCount) && ctx.Err() == nil {
			node, ok := h.SelectNode(slices.Concat(succeeded, running))
			if !ok {
				break
			}
			running = append(running, node)
			peers.AddLoad(node, 1)
			go h.runAttempt(ctx, peers, node, outcomes)
		}
		if len(results) >= h.RequiredCount && (ctx.Err() != nil || len(running) == 0) {
			break
		}
		if ctx.Err() != nil || len(results)+len(running) < h.RequiredCount {
			return results, &hedgeError{requiredCount: h.RequiredCount, failures: failures, contextErr: ctx.Err()}
		}
		select {
		case <-ctx.Done():
		case <-ticker.C:
			surplusCount = min(surplusCount+1, max(h.SpareCount, maxSurplusAttempts))
		case finished := <-outcomes:
			index := slices.Index(running, finished.node)
			if finished.Err == nil {
				results, succeeded = append(results, finished.Result), append(succeeded, finished.node)
				if len(results) == h.RequiredCount && h.IsSufficient != nil && !h.IsSufficient(succeeded) {
					h.RequiredCount++
					baseCount, desiredCount = h.RequiredCount, max(desiredCount, h.RequiredCount)
				}
				if len(results) == desiredCount {
					overtaken = slices.Clone(running[:index])
				}
				if h.OnResult != nil {
					h.OnResult(finished.Result)
				}
			} else if ctx.Err() == nil {
				failures = append(failures, fmt.Errorf("node %s: %w", finished.node, finished.Err))
				peers.RecordFailure(finished.node, finished.Err)
			}
			running = slices.Delete(running, index, index+1)
		}
	}
	for _, node := range overtaken {
		peers.MarkUnresponsive(node)
	}
	return results, nil
}

func (h Operation[Result]) runAttempt(
	ctx context.Context, peers *peerhealth.Tracker, node core.NodeID, outcomes chan<- Outcome[Result],
) {
	core.GrowStack()
	result, err := h.Attempt(ctx, node)
	peers.AddLoad(node, -1)
	select {
	case outcomes <- Outcome[Result]{node: node, Result: result, Err: err}:
	case <-ctx.Done():
		if err == nil && h.Discard != nil {
			h.Discard(result)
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
	case e.matchesAll(core.IsLost):
		return []error{core.ErrContentMissing}
	case e.matchesAll(isNoSpace):
		return []error{core.ErrNoSpace}
	}
	return []error{core.ErrUnavailable}
}

func (e *hedgeError) matchesAll(matches func(error) bool) bool {
	return len(e.failures) > 0 && !slices.ContainsFunc(e.failures, func(err error) bool { return !matches(err) })
}

// MatchesAllFailures reports whether err comes from RunAttempts, and each failed attempt, also of a nested Operation,
// satisfies matches.
func MatchesAllFailures(err error, matches func(error) bool) bool {
	failed, ok := errors.AsType[*hedgeError](err)
	return ok && failed.contextErr == nil &&
		failed.matchesAll(func(err error) bool { return matches(err) || MatchesAllFailures(err, matches) })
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
