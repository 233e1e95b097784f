package faultinject

import (
	"bytes"
	"context"
	"fmt"

	"github.com/tinylib/msgp/msgp"

	"github.com/wutong-build/dedupvol/internal/core"
)

// Step identifies a call to a peer: an RPC method, or "KIND/CODE" for an operation on a shard.
type Step string

// The steps of a save. Their values are part of the peer format, so they do not change.
const (
	StepClaim  Step = "3/10"
	StepSeal   Step = "content.Put"
	StepCommit Step = "3/1"
	StepProbe  Step = "content.Probe"
	StepLink   Step = "2/1"
)

// Breakpoint suspends the calls of one step that name Fingerprint, for as long as it is set. A call
// to the local node bypasses the transport and never reaches it.
type Breakpoint struct {
	Step        Step
	Fingerprint core.Fingerprint
	// IsAfter suspends the response instead of the request.
	IsAfter bool
}

func (i *Injector) waitAtBreakpoint(ctx context.Context, breakpoint Breakpoint, address string) error {
	return i.waitWhile(ctx, func(s *Settings) bool { return s.Breakpoint == breakpoint }, func(counters *Counters) {
		counters.BreakpointHitCount++
		counters.BreakpointPeer = address
	})
}

func (b *Breakpoint) matchRequest(request []byte) bool {
	return b.Step != "" && bytes.Contains(request, b.Fingerprint[:]) && decodeStep(request) == b.Step
}

// decodeStep reads rpc.requestHeader and shard.request by the positions of their fields.
func decodeStep(request []byte) Step {
	header, body := decodeTuple(request)
	if method := header[5].(string); method != "shard.execute" {
		return Step(method)
	}
	fields, _ := decodeTuple(body)
	firstOperation := fields[2].([]any)[0].([]any)
	return Step(fmt.Sprint(fields[0], "/", firstOperation[0]))
}

func decodeTuple(encoded []byte) (fields []any, remaining []byte) {
	value, remaining, err := msgp.ReadIntfBytes(encoded)
	if err != nil {
		panic(fmt.Sprintf("decode an outgoing request: %v", err))
	}
	return value.([]any), remaining
}
