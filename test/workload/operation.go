package workload

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/wutong-build/dedupvol/internal/testsupport/history"
	"github.com/wutong-build/dedupvol/test/testcluster"
)

// The values of Operation.Variant. A driver treats one that it lacks as VariantPlain.
const (
	VariantPlain = iota
	VariantDigestFirst
	variantMultipart
	// variantPartial reads only the last suffixLength bytes.
	variantPartial
	variantCount
	// VariantExpectContinue declares the hash with the body, which is then never offered. The random load does not draw it.
	VariantExpectContinue
)

const (
	suffixLength = 5000
	tagName      = "tag"
	tagHeader    = "X-Amz-Meta-" + tagName
	// tagFormat holds a unique number and a Content, so that any read can be compared byte by byte.
	tagFormat = "%d-%d-%d-%t"
)

// Operation is a request on one path. Execute sets its Value.
type Operation struct {
	history.Request
	Content Content
	Variant int
	// Timeout applies to the drivers without retries. The default is testcluster.WaitTimeout.
	Timeout time.Duration
	// isUncounted keeps a write from counting for WaitForWrites.
	isUncounted bool
}

// NewPut returns an unconditional save.
func NewPut(path string, content Content) Operation {
	return Operation{Request: history.Request{Kind: history.Put, Path: path}, Content: content}
}

// NewGet returns a read of a whole file.
func NewGet(path string) Operation {
	return Operation{Request: history.Request{Kind: history.Get, Path: path}}
}

// NewDelete returns an unconditional delete.
func NewDelete(path string) Operation {
	return Operation{Request: history.Request{Kind: history.Delete, Path: path}}
}

// Driver is one way to reach the cluster.
type Driver interface {
	getName() string
	// adaptOperation reduces an operation to what the protocol can express.
	adaptOperation(operation *Operation)
	sendOperation(ctx context.Context, operation Operation) reply
}

type reply struct {
	outcome history.Outcome
	err     error
	// tag and body are the result of a read.
	tag  string
	body []byte
}

// ExecuteOperation runs and records one operation. A read that returns wrong bytes fails the test.
func (w *Workload) ExecuteOperation(driver Driver, operation Operation) history.Outcome {
	if number := w.operationCount.Add(1); operation.Kind == history.Put {
		operation.Value = operation.Content.newValue(number)
	}
	return w.recordOperation(driver, operation)
}

func (c Content) newValue(number int64) history.Value {
	tag := fmt.Sprintf(tagFormat, number, c.Seed, c.Size, c.IsCompressible)
	return history.Value{Fingerprint: c.Hash().String(), Tag: tag}
}

// recordOperation is ExecuteOperation for an operation that has its Value.
func (w *Workload) recordOperation(driver Driver, operation Operation) history.Outcome {
	driver.adaptOperation(&operation)
	ctx, cancel := context.WithTimeout(w.t.Context(), cmp.Or(operation.Timeout, testcluster.WaitTimeout))
	defer cancel()
	finish := w.log.beginOperation(driver.getName(), operation)
	received := driver.sendOperation(ctx, operation)
	var observed history.Value
	if operation.Kind == history.Get && received.outcome == history.Succeeded {
		observed = w.verifyRead(operation, received)
	}
	finish(received, observed)
	if driver.getName() == w.Client.getName() &&
		(received.outcome == history.Refused || received.outcome == history.Unknown) {
		w.t.Logf("the Go client gave up: %v", received.err)
	}
	return received.outcome
}

func (w *Workload) verifyRead(operation Operation, received reply) history.Value {
	var content Content
	_, err := fmt.Sscanf(received.tag, tagFormat, new(int), &content.Seed, &content.Size, &content.IsCompressible)
	whole := content.Generate()
	expected := whole
	if operation.Variant == variantPartial {
		expected = whole[max(len(whole)-suffixLength, 0):]
	}
	if err != nil || !bytes.Equal(received.body, expected) {
		w.t.Errorf("path %q with tag %q returned %d bytes that differ from the %d expected",
			operation.Path, received.tag, len(received.body), len(expected))
	}
	return history.Value{Fingerprint: testcluster.HashContent(whole).String(), Tag: received.tag}
}
