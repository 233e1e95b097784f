package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMoveDeletesOnlyTheCopiedValue(t *testing.T) {
	previous, next := Value{Fingerprint: "previous"}, Value{Fingerprint: "next"}
	checkEmptiedSource := func(copied Value) error {
		var recorder Recorder
		recorder.BeginOperation(Request{Kind: Put, Path: "source", Value: previous})(Succeeded, Value{})
		finishMove := recorder.BeginMove("source", "target", previous, next)
		recorder.BeginOperation(Request{Kind: Put, Path: "source", Value: next})(Succeeded, Value{})
		finishMove(MoveResult{Copy: Succeeded, Delete: Succeeded, Fingerprint: copied.Fingerprint})
		recorder.BeginOperation(Request{Kind: Get, Path: "source"})(NotFound, Value{})
		return CheckLinearizability(recorder.ListOperations())
	}
	require.NoError(t, checkEmptiedSource(next))
	require.ErrorIs(t, checkEmptiedSource(previous), ErrNotLinearizable)
}
