package history

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
)

func newPut(fingerprint string, outcome Outcome) Operation {
	return Operation{Request: Request{Kind: Put, Value: Value{Fingerprint: fingerprint}}, Outcome: outcome}
}

func newGet(fingerprint string) Operation {
	return Operation{Request: Request{Kind: Get}, Outcome: Succeeded, Observed: Value{Fingerprint: fingerprint}}
}

func checkSequence(operations ...Operation) error {
	var recorder Recorder
	for _, operation := range operations {
		recorder.BeginOperation(operation.Request)(operation.Outcome, operation.Observed)
	}
	return CheckLinearizability(recorder.ListOperations())
}

func TestViolationsAreFound(t *testing.T) {
	for name, operations := range map[string][]Operation{
		"stale read":            {newPut("a", Succeeded), newPut("b", Succeeded), newGet("a")},
		"lost write":            {newPut("a", Succeeded), {Request: Request{Kind: Delete}, Outcome: NotFound}},
		"refused write applied": {newPut("a", Refused), newGet("a")},
		"write applied twice":   {newPut("a", Unknown), newGet("a"), newPut("b", Succeeded), newGet("a")},
		"read before its write": {newGet("a"), newPut("a", Unknown)},
	} {
		require.ErrorIs(t, checkSequence(operations...), ErrNotLinearizable, name)
	}
}

func TestManyUnknownWritesMayApplyLate(t *testing.T) {
	var operations []Operation
	for index := range 200 {
		operations = append(operations, newPut(strconv.Itoa(index), Unknown), newPut("a", Succeeded), newGet("a"))
	}
	require.NoError(t, checkSequence(append(operations, newGet("7"), newGet("3"))...))
}

func TestManySlowWritesMayApplyLate(t *testing.T) {
	var recorder Recorder
	record := func(operation Operation) {
		recorder.BeginOperation(operation.Request)(operation.Outcome, operation.Observed)
	}
	var finishers []func(Outcome, Value)
	for index := range 40 {
		finishers = append(finishers, recorder.BeginOperation(newPut(strconv.Itoa(index), Succeeded).Request))
		record(newPut("a", Succeeded))
		record(newGet("a"))
	}
	record(newPut("b", Succeeded))
	for _, finish := range finishers {
		finish(Succeeded, Value{})
	}
	record(newGet("0"))
	require.NoError(t, CheckLinearizability(recorder.ListOperations()))
}

func TestManySlowWritesMayFollowAMiss(t *testing.T) {
	var recorder Recorder
	var finishers []func(Outcome, Value)
	for index := range 40 {
		finishers = append(finishers, recorder.BeginOperation(newPut(strconv.Itoa(index), Succeeded).Request))
	}
	recorder.BeginOperation(newGet("").Request)(NotFound, Value{})
	recorder.BeginOperation(newPut("a", Succeeded).Request)(Succeeded, Value{})
	for _, finish := range finishers {
		finish(Succeeded, Value{})
	}
	require.NoError(t, CheckLinearizability(recorder.ListOperations()))
}

// An S3 delete succeeds for an absent path too, so it is recorded as a Put of the zero Value.
func TestUnknownPutOfTheZeroValueMayRemoveThePathOnce(t *testing.T) {
	create := newPut("b", Succeeded)
	create.IfAbsent = true
	require.NoError(t, checkSequence(newPut("a", Succeeded), newPut("", Unknown), create))
	require.ErrorIs(t, checkSequence(newPut("a", Succeeded), newPut("", Unknown), create, create), ErrNotLinearizable)
}

// The reference treats a write of unknown outcome as an operation that never ends.
func TestPendingWritesAgreeWithEndlessOperations(t *testing.T) {
	reference := porcupine.Model{
		Init: func() any { return Value{} },
		Step: func(current, input, _ any) (bool, any) {
			o := input.(Operation)
			next, outcome := o.applyTo(current.(Value))
			return o.Outcome == Unknown || outcome == o.Outcome && (o.Kind != Get || o.Observed == current), next
		},
	}
	random := rand.New(rand.NewPCG(1, 1))
	values := []Value{{}, {Fingerprint: "a"}, {Fingerprint: "b"}, {Fingerprint: "b", Tag: "2"}}
	verdictCounts := map[bool]int{}
	for range 5000 {
		var operations []Operation
		var endless []porcupine.Operation
		for index := range int64(8) {
			o := Operation{
				Start: 2 * index, End: 2*(index+random.Int64N(4)) + 1,
				Observed: values[random.IntN(4)], Outcome: Unknown,
			}
			if o.Kind = []Kind{Put, Put, Get, Delete}[random.IntN(4)]; o.Kind != Get {
				o.Value, o.IfMatch = values[1+random.IntN(3)], []string{"", "", "a", "b"}[random.IntN(4)]
				o.IfAbsent = o.Kind == Put && random.IntN(4) == 0
			}
			end := int64(math.MaxInt64)
			if random.IntN(2) == 0 {
				_, o.Outcome = o.applyTo(o.Observed)
				end = o.End
			}
			operations = append(operations, o)
			endless = append(endless, porcupine.Operation{Input: o, Call: o.Start, Return: end})
		}
		expected := porcupine.CheckOperations(reference, endless)
		require.Equal(t, expected, CheckLinearizability(operations) == nil, "%+v", operations)
		verdictCounts[expected]++
	}
	require.Greater(t, min(verdictCounts[true], verdictCounts[false]), 1000)
}
