package content

// IsPutRequest reports whether frame, an encoded call to a peer, writes and seals a small blob.
func IsPutRequest(frame []byte) bool { return putMethod.DecodeRequest(frame) != nil }

// IsProbeRequest reports whether frame, an encoded call to a peer, asks it to confirm its blobs.
func IsProbeRequest(frame []byte) bool { return probeMethod.DecodeRequest(frame) != nil }
