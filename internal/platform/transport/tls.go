package transport

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"unicode/utf8"

	"github.com/wutong-build/dedupvol/internal/core"
)

// MinSecretLength is the fewest characters that a cluster secret may have. Whoever can reach a
// peer port learns the public key, and can test guesses of the secret against it offline.
const MinSecretLength = 32

var errSecretMismatch = errors.New("peer has a different cluster secret")

// newTLSConfig returns the configuration of both ends of a connection. Every node derives the same
// key pair from secret and accepts only a peer that proves possession of it. The certificate is
// just a container for the public key, so no name, issuer or date is checked.
func newTLSConfig(secret string) (*tls.Config, error) {
	if length := utf8.RuneCountInString(secret); length < MinSecretLength {
		return nil, fmt.Errorf("%w: cluster secret has %d characters, at least %d are required", core.ErrInvalid, length, MinSecretLength)
	}
	seed, err := hkdf.Key(sha256.New, []byte(secret), nil, "dedupvol peer key v1", ed25519.SeedSize)
	if err != nil {
		return nil, fmt.Errorf("derive peer key: %w", err)
	}
	privateKey := ed25519.NewKeyFromSeed(seed)
	publicKey := privateKey.Public().(ed25519.PublicKey)
	certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, publicKey, privateKey)
	if err != nil {
		return nil, fmt.Errorf("create peer certificate: %w", err)
	}
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}},
		ClientAuth:                  tls.RequireAnyClientCert,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		InsecureSkipVerify:          true, // VerifyConnection replaces chain verification.
		VerifyConnection: func(state tls.ConnectionState) error {
			if !publicKey.Equal(state.PeerCertificates[0].PublicKey) {
				return errSecretMismatch
			}
			return nil
		},
	}, nil
}
