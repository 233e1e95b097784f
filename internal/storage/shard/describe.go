package shard

// MatchRequest reports whether frame, an encoded call to a peer, carries this operation.
func (c caller[Request, Response]) MatchRequest(frame []byte) bool {
	call := executeMethod.DecodeRequest(frame)
	return call != nil && call.Kind == c.kind && len(call.Operations) > 0 && call.Operations[0].Code == c.code
}
