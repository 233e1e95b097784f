package upload

import "github.com/wutong-build/dedupvol/internal/platform/rpc"

// IsPutRequest reports whether frame, an encoded call to a peer, writes and seals a small blob.
func IsPutRequest(frame []byte) bool { return putMethod.DecodeRequest(frame) != nil }

// IsFragmentStart reports whether frame, sent on a stream, starts the upload of a fragment.
func IsFragmentStart(frame []byte) bool {
	request := uploadMethod.DecodeRequest(frame)
	return request != nil && request.IsFragment
}

// IsFragmentSeal reports whether frame, sent on a stream, seals a fragment.
func IsFragmentSeal(frame []byte) bool {
	command := rpc.DecodeMessage[uploadCommand](frame)
	return command != nil && command.Kind == commandSealFragment
}

// IsFragmentVerification reports whether frame, sent on a stream, asks for the hash of a sealed fragment.
func IsFragmentVerification(frame []byte) bool {
	command := rpc.DecodeMessage[uploadCommand](frame)
	return command != nil && command.Kind == commandVerifyFragment
}
