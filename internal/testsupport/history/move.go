package history

// MoveResult is the response to a copy and the delete of its source.
type MoveResult struct {
	Copy, Delete Outcome
	// Fingerprint is that of the content that a successful copy reports.
	Fingerprint string
}

// BeginMove is BeginOperation for a move of one of candidates, which have distinct fingerprints. It records a read of
// source, a put of that value at target, and a delete of source that requires the same value.
func (r *Recorder) BeginMove(source, target string, candidates ...Value) (finish func(MoveResult)) {
	var finishers []func(MoveResult)
	for _, value := range candidates {
		finishRead := r.BeginOperation(Request{Kind: Get, Path: source})
		finishPut := r.BeginOperation(Request{Kind: Put, Path: target, Value: value})
		finishDelete := r.BeginOperation(Request{Kind: Delete, Path: source, IfMatch: value.Fingerprint})
		finishers = append(finishers, func(result MoveResult) {
			if result.Copy != Unknown && (result.Copy != Succeeded || result.Fingerprint != value.Fingerprint) {
				result.Copy, result.Delete = Refused, Refused
			}
			finishRead(result.Copy, value)
			finishPut(result.Copy, Value{})
			finishDelete(result.Delete, Value{})
		})
	}
	return func(result MoveResult) {
		for _, finishCandidate := range finishers {
			finishCandidate(result)
		}
	}
}
