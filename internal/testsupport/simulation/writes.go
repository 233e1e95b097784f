package simulation

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/testsupport/history"
)

const maxAttempts = 3

// classifyError returns what the API promises a client that gets err.
func classifyError(err error) history.Outcome {
	switch {
	case err == nil:
		return history.Succeeded
	case errors.Is(err, core.ErrOutcomeUnknown), !core.IsClassified(err):
		return history.Unknown
	case errors.Is(err, core.ErrNotFound):
		return history.NotFound
	case errors.Is(err, core.ErrPrecondition):
		return history.PreconditionFailed
	}
	return history.Refused
}

// drawWrite returns the same write as the history and as the volume see it.
func (s *simulation) drawWrite(
	kind history.Kind, path core.Path, fingerprint core.Fingerprint,
) (history.Request, volume.Target) {
	s.writeCount++
	tag := strconv.Itoa(s.writeCount)
	value := history.Value{Fingerprint: fingerprint.String(), Tag: tag}
	request := history.Request{Kind: kind, Path: string(path), Value: value}
	target := volume.Target{Path: path, Attributes: core.Attributes{Metadata: map[string]string{tagKey: tag}}}
	if drawBool(0.15) {
		expected := core.Fingerprint(sha256.Sum256(choose(s.contents...)))
		request.IfMatch, target.Precondition.Match = expected.String(), []core.Fingerprint{expected}
	} else if kind == history.Put && drawBool(0.15) {
		request.IfAbsent, target.Precondition.MustNotExist = true, true
	}
	return request, target
}

// write is one operation of the history, which has several attempts if it has an idempotency key.
type write struct {
	request history.Request
	target  volume.Target
	// content is that of a put.
	content []byte
	// source is the file whose content a link names.
	source core.File

	outcome      history.Outcome
	err          error
	attemptCount int
}

func (s *simulation) newWrite(kind history.Kind, path core.Path, fingerprint core.Fingerprint) *write {
	w := &write{outcome: history.Refused}
	w.request, w.target = s.drawWrite(kind, path, fingerprint)
	if drawBool(0.7) {
		expiry := time.Now().Add(choose(2*time.Second, time.Minute))
		w.target.Idempotency = volume.Idempotency{Key: w.request.Value.Tag, Expires: core.NewTimestamp(expiry)}
	}
	return w
}

func (s *simulation) newPut(path core.Path) *write {
	content := choose(s.contents...)
	w := s.newWrite(history.Put, path, sha256.Sum256(content))
	w.content = content
	return w
}

func (s *simulation) newDelete(path core.Path) *write {
	return s.newWrite(history.Delete, path, core.Fingerprint{})
}

func (w *write) toDeleteRequest() volume.DeleteRequest {
	return volume.DeleteRequest{
		Path: w.target.Path, Precondition: w.target.Precondition, Idempotency: w.target.Idempotency,
	}
}

// writeAttempt returns an error for each write.
type writeAttempt func(context.Context, *node.Node, []*write) []error

// runWrites sends writes through any nodes until each is final. A retry may group them differently.
func (s *simulation) runWrites(writes []*write, attempt writeAttempt) {
	finishers := map[*write]func(history.Outcome, history.Value){}
	for _, w := range writes {
		finishers[w] = s.recorder.BeginOperation(w.request)
	}
	for pending, sentCount := slices.Clone(writes), len(writes); len(pending) > 0; {
		s.sendAttempt(slices.Clone(pending[:sentCount]), attempt)
		pending = slices.DeleteFunc(pending, func(w *write) bool {
			isFinal := w.outcome != history.Refused && w.outcome != history.Unknown ||
				w.target.Idempotency.Key == "" || w.attemptCount == maxAttempts
			if isFinal {
				finishers[w](w.outcome, history.Value{})
				recordMark("write " + string(w.outcome))
			}
			return isFinal
		})
		sentCount = choose(len(pending), (len(pending)+1)/2)
	}
}

func (s *simulation) sendAttempt(writes []*write, attempt writeAttempt) {
	// The request ends on the node before the client gives up, at that time, or long after.
	timeout, coordinator := drawClientTimeout(), choose(s.instances...)
	ctx, cancel := context.WithCancel(context.Background())
	time.AfterFunc(choose(drawDuration(time.Millisecond, timeout), timeout, time.Minute, time.Minute), cancel)
	var errs []error
	callErr := coordinator.callNodeWithTimeout(ctx, timeout, func(ctx context.Context, n *node.Node) error {
		errs = attempt(ctx, n, writes)
		return nil
	})
	for index, w := range writes {
		if w.err = callErr; callErr == nil {
			w.err = errs[index]
		}
		w.attemptCount++
		s.logger.Info("write", "at", coordinator.name, "request", w.request,
			"key", w.target.Idempotency.Key, "error", w.err)
		if latest := classifyError(w.err); latest != history.Refused {
			w.outcome = latest
		}
	}
}

func (s *simulation) runWrite(w *write, attempt nodeFunction) error {
	s.runWrites([]*write{w}, func(ctx context.Context, n *node.Node, _ []*write) []error {
		return []error{attempt(ctx, n)}
	})
	return w.err
}
