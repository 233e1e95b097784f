package index

// IsClaimRequest reports whether frame, an encoded call to a peer, asks for a claim.
func IsClaimRequest(frame []byte) bool { return claimQuery.MatchRequest(frame) }

// IsAddRefRequest reports whether frame, an encoded call to a peer, is an AddRef or a Commit.
func IsAddRefRequest(frame []byte) bool { return addRefCommand.MatchRequest(frame) }
