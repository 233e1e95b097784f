package wire

import (
	"crypto/sha256"
	"crypto/sha3"
	"crypto/subtle"
	"encoding"
	"encoding/binary"
	"hash"
)

// A proof of possession is the state of a content's SHA-256 before its padding: the chaining value after the last
// whole block, followed by the remaining bytes. Whoever has hashed the content has that state. Finding it from the
// digest requires a preimage of the compression function, while checking it takes one or two compressions and no
// stored byte. It is masked with the token's secret, so it is void under any other token.
const (
	// ProofHeader has the base64 of a proof, in a save by hash.
	ProofHeader = "X-Possession-Proof"
	// OffersProofHeader is "true" with a PrefixChecksumHeader if the client can answer a 428 with a proof.
	OffersProofHeader = "X-Offers-Proof"
	// MinProofSize is the size below which a proof always misses, and so cannot confirm a guess of a short secret.
	MinProofSize = 1024

	proofDomain = "dedupvol proof 1"
	// stateMagic starts the encoding of a crypto/sha256 state. The chaining value, one block and the size follow.
	stateMagic = "sha\x03"
)

// ComputeProof returns the proof for the bytes that were written to digest, a crypto/sha256 hash. It is unmasked.
func ComputeProof(digest hash.Hash) []byte {
	state, _ := digest.(encoding.BinaryMarshaler).MarshalBinary() // never fails
	size := binary.BigEndian.Uint64(state[len(state)-8:])
	return state[len(stateMagic):][:sha256.Size+size%sha256.BlockSize]
}

// MaskProof binds proof to the secret of a token. It is its own inverse. sha256Text is hexadecimal, in lower case.
func MaskProof(proof []byte, secret, sha256Text string) []byte {
	masked := sha3.SumSHAKE256([]byte(proofDomain+secret+sha256Text), len(proof))
	subtle.XORBytes(masked, masked, proof)
	return masked
}

// VerifyProof reports whether the unmasked proof belongs to a content that has size and fingerprint.
func VerifyProof(proof []byte, size int64, fingerprint [sha256.Size]byte) bool {
	if size < 0 || int64(len(proof)) != sha256.Size+size%sha256.BlockSize {
		return false
	}
	return [sha256.Size]byte(restoreDigest(proof, size).Sum(nil)) == fingerprint
}
