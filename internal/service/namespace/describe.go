package namespace

// IsLinkRequest reports whether frame, an encoded call to a peer, links a path.
func IsLinkRequest(frame []byte) bool { return linkCommand.MatchRequest(frame) }
