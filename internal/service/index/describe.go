package index

// IsClaimRequest reports whether frame, an encoded call to a peer, asks for a claim.
func IsClaimRequest(frame []byte) bool { return claimQuery.MatchRequest(frame) }

// IsCommitRequest reports whether frame, an encoded call to a peer, is a Commit.
func IsCommitRequest(frame []byte) bool { return commitCommand.MatchRequest(frame) }
