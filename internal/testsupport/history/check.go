package history

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/anishathalye/porcupine"
)

// ErrNotLinearizable means that no order of a path's operations explains their responses.
var ErrNotLinearizable = errors.New("history is not linearizable")

// CheckLinearizability assumes that every path starts absent. Its error lists the operations on the
// first path that fails.
func CheckLinearizability(operations []Operation) error {
	operationsByPath := map[string][]*Operation{}
	for _, operation := range operations {
		operationsByPath[operation.Path] = append(operationsByPath[operation.Path], &operation)
	}
	for _, path := range slices.Sorted(maps.Keys(operationsByPath)) {
		if !isLinearizable(omitOverwrittenPuts(operationsByPath[path])) && !isLinearizable(operationsByPath[path]) {
			var lines strings.Builder
			for _, o := range operationsByPath[path] {
				fmt.Fprintf(&lines, "\n  %d-%d %+v: %s %s", o.Start, o.End, o.Request, o.Outcome, o.Observed)
			}
			return fmt.Errorf("%w: path %q%s", ErrNotLinearizable, path, lines.String())
		}
	}
	return nil
}

// omitOverwrittenPuts omits each unconditional put that nobody read, and whose interval contains that of another.
// It can take effect just before that one, so operations are linearizable if the result is. The converse is false.
func omitOverwrittenPuts(operations []*Operation) []*Operation {
	isUnconditionalPut := func(o *Operation) bool {
		return o.Kind == Put && o.Outcome == Succeeded && !o.IfAbsent && o.IfMatch == ""
	}
	return slices.DeleteFunc(slices.Clone(operations), func(put *Operation) bool {
		isRead := func(o *Operation) bool { return o.Kind == Get && o.Observed == put.Value }
		isNested := func(o *Operation) bool { return put.Start < o.Start && o.End < put.End && isUnconditionalPut(o) }
		return isUnconditionalPut(put) && slices.ContainsFunc(operations, isNested) &&
			!slices.ContainsFunc(operations, isRead)
	})
}

func isLinearizable(operations []*Operation) bool {
	var checked []porcupine.Operation
	for _, operation := range operations {
		switch {
		case operation.Outcome == Refused, operation.Outcome == Unknown && operation.Kind == Get:
		case operation.Outcome == Unknown:
			// Without a tag that nobody read, equal writes are interchangeable and searched once.
			// The zero Value stands for an absent path, which a tag would make present.
			isRead := func(other *Operation) bool { return other.Kind == Get && other.Observed == operation.Value }
			if operation.Value != (Value{}) && !slices.ContainsFunc(operations, isRead) {
				operation.Value.Tag = "?"
			}
			checked = append(checked, porcupine.Operation{
				Input: operation, Call: operation.Start, Return: operation.Start,
			})
		default:
			start := findEarliestEffect(operation, operations)
			if start > operation.End {
				return false
			}
			checked = append(checked, porcupine.Operation{Input: operation, Call: start, Return: operation.End})
		}
	}
	// The model's state is the set of states that explain the responses so far.
	return porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return []state{{}} },
		Step: func(current, input, _ any) (bool, any) {
			var next []state
			for _, s := range current.([]state) {
				for _, successor := range s.listSuccessors(input.(*Operation), true) {
					if !slices.ContainsFunc(next, func(other state) bool { return other.subsumes(successor) }) {
						next = append(slices.DeleteFunc(next, successor.subsumes), successor)
					}
				}
			}
			return len(next) > 0, next
		},
		Equal: func(a, b any) bool {
			return slices.EqualFunc(a.([]state), b.([]state), func(a, b state) bool {
				return a.subsumes(b) && b.subsumes(a)
			})
		},
	}, checked)
}

// findEarliestEffect returns a position before which operation cannot have taken effect. The only put of a
// value follows every other write that ended before a read of that value began. The search tries each
// operation as early as possible, so without this bound every slow put would double its backtracking.
func findEarliestEffect(operation *Operation, operations []*Operation) int64 {
	position := operation.Start
	hasSameValue := func(other *Operation) bool {
		return other != operation && other.Kind == Put && other.Value == operation.Value
	}
	isEffectivePut := operation.Kind == Put && operation.Outcome == Succeeded && operation.Value != Value{}
	if !isEffectivePut || slices.ContainsFunc(operations, hasSameValue) {
		return position
	}
	var lastReadStart int64
	for _, other := range operations {
		if other.Kind == Get && other.Outcome == Succeeded && other.Observed == operation.Value {
			lastReadStart = max(lastReadStart, other.Start)
		}
	}
	for _, other := range operations {
		if other.Kind != Get && other.Outcome == Succeeded && other.End < lastReadStart {
			position = max(position, other.Start)
		}
	}
	return position
}

// state is the model of one path. A write of unknown outcome joins pending when it starts, and is
// applied only when a response cannot be explained without it. As an operation that never ends, each
// such write would instead double the orders to search.
type state struct {
	value   Value
	pending []Request
}

// subsumes reports whether s explains every future that other does.
func (s state) subsumes(other state) bool {
	unmatched := other.pending
	for _, write := range s.pending {
		if len(unmatched) > 0 && unmatched[0] == write {
			unmatched = unmatched[1:]
		}
	}
	return s.value == other.value && len(unmatched) == 0
}

// listSuccessors returns the states in which operation can leave s. After one pending write, only
// conditional ones are worth applying: any other would hide its effect.
func (s state) listSuccessors(operation *Operation, isFirstWrite bool) (successors []state) {
	if operation.Outcome == Unknown {
		return []state{{s.value, append(slices.Clip(s.pending), operation.Request)}}
	}
	next, outcome := operation.applyTo(s.value)
	if outcome == operation.Outcome && (operation.Kind != Get || outcome == NotFound || operation.Observed == s.value) {
		return []state{{next, s.pending}}
	}
	for index, write := range s.pending {
		next, outcome := write.applyTo(s.value)
		if outcome == Succeeded && slices.Index(s.pending, write) == index &&
			(isFirstWrite || write.IfAbsent || write.IfMatch != "") {
			remaining := slices.Concat(s.pending[:index], s.pending[index+1:])
			successors = append(successors, state{next, remaining}.listSuccessors(operation, false)...)
		}
	}
	return successors
}

// applyTo is the sequential specification of a path.
func (r *Request) applyTo(current Value) (Value, Outcome) {
	isAbsent := current == Value{}
	switch {
	case r.IfAbsent && !isAbsent, r.IfMatch != "" && r.IfMatch != current.Fingerprint:
		return current, PreconditionFailed
	case r.Kind == Put:
		return r.Value, Succeeded
	case isAbsent:
		return current, NotFound
	case r.Kind == Delete:
		return Value{}, Succeeded
	}
	return current, Succeeded
}
