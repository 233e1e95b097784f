// Package history records what clients ask of a volume and what they are told, and checks that the
// operations on each path are linearizable.
package history

import (
	"fmt"
	"slices"
	"sync"
)

// Kind is the type of an operation.
type Kind string

// The kinds of operation. A link or the target of a copy is a Put, and a stat is a Get.
const (
	Put    Kind = "put"
	Get    Kind = "get"
	Delete Kind = "delete"
)

// Value is the state of a path. The zero value means that the path is absent.
type Value struct {
	Fingerprint string
	// Tag is stored in the file's metadata. If it is unique to each write, the check can tell
	// apart the writes of equal content.
	Tag string
}

func (v Value) String() string { return fmt.Sprintf("%.8s/%s", v.Fingerprint, v.Tag) }

// Request is one operation, including all its retries under one idempotency key.
type Request struct {
	Kind Kind
	Path string
	// Value is what a Put writes.
	Value Value
	// IfMatch, if not empty, is the fingerprint that a write requires.
	IfMatch string
	// IfAbsent makes a Put require an absent path.
	IfAbsent bool
}

// Outcome is what the client learned about an operation.
type Outcome string

// The values of Outcome.
const (
	Succeeded          Outcome = "succeeded"
	NotFound           Outcome = "not found"
	PreconditionFailed Outcome = "precondition failed"
	// Refused promises that the operation never takes effect.
	Refused Outcome = "refused"
	// Unknown, as after a timeout, allows one effect at any later time, or none.
	Unknown Outcome = "unknown"
)

// Operation is a request and its response.
type Operation struct {
	Request
	Outcome Outcome
	// Observed is what a successful Get read.
	Observed Value
	// Start and End are positions in the sequence of all requests and responses.
	Start, End int64
}

// Recorder collects operations. The zero value is ready, and it is safe for concurrent use.
type Recorder struct {
	mu         sync.Mutex
	eventCount int64
	operations []Operation
}

// BeginOperation must be called before request is sent, and finish after its response has arrived. Until
// then the outcome is Unknown.
func (r *Recorder) BeginOperation(request Request) (finish func(outcome Outcome, observed Value)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.eventCount++
	index := len(r.operations)
	r.operations = append(r.operations, Operation{Request: request, Outcome: Unknown, Start: r.eventCount})
	return func(outcome Outcome, observed Value) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.eventCount++
		operation := &r.operations[index]
		operation.Outcome, operation.Observed, operation.End = outcome, observed, r.eventCount
	}
}

// ListOperations returns the operations so far, in the order of their starts.
func (r *Recorder) ListOperations() []Operation {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.operations)
}
