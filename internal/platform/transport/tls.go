package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/wutong-build/dedupvol/internal/core"
)

// MinSecretLength is the fewest characters that a cluster secret may have. Whoever can reach a
// peer port learns the public key, and can test guesses of the secret against it offline.
const MinSecretLength = 32

// serverNameSuffix follows the IDs of the client's keys in its server name, which must not look like an address.
const serverNameSuffix = ".dedupvol"

var errSecretMismatch = errors.New("peer has a different cluster secret")

// peerKey is the key pair that every node derives from one secret. The certificate is just a container for the
// public key, so no name, issuer or date is checked.
type peerKey struct {
	// id is a hash of publicKey. It selects a key, and authenticates nothing.
	id          string
	publicKey   ed25519.PublicKey
	certificate tls.Certificate
	// revoked ends when revoke is called, which closes the connections that the key has authenticated.
	revoked context.Context
	revoke  context.CancelFunc
}

func derivePeerKey(secret string) (*peerKey, error) {
	if length := utf8.RuneCountInString(secret); length < MinSecretLength {
		return nil, fmt.Errorf("%w: cluster secret has %d characters, at least %d are required",
			core.ErrInvalid, length, MinSecretLength)
	}
	seed, err := hkdf.Key(sha256.New, []byte(secret), nil, "dedupvol peer key v1", ed25519.SeedSize)
	if err != nil {
		return nil, fmt.Errorf("derive peer key: %w", err)
	}
	privateKey := ed25519.NewKeyFromSeed(seed)
	publicKey := privateKey.Public().(ed25519.PublicKey)
	certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{},
		publicKey, privateKey)
	if err != nil {
		return nil, fmt.Errorf("create peer certificate: %w", err)
	}
	hash := sha256.Sum256(publicKey)
	key := &peerKey{
		id: fmt.Sprintf("%x", hash[:4]), publicKey: publicKey,
		certificate: tls.Certificate{Certificate: [][]byte{certificate}, PrivateKey: privateKey},
	}
	key.revoked, key.revoke = context.WithCancel(context.Background())
	return key, nil
}

// keyring holds the one or two keys that a node accepts, the newest first. It is immutable.
type keyring []*peerKey

func (r keyring) listIDs() (ids []string) {
	for _, key := range r {
		ids = append(ids, key.id)
	}
	return ids
}

// findKey returns nil if no key has publicKey.
func (r keyring) findKey(publicKey any) *peerKey {
	if index := slices.IndexFunc(r, func(key *peerKey) bool { return key.publicKey.Equal(publicKey) }); index >= 0 {
		return r[index]
	}
	return nil
}

// selectKey returns the first key in serverName that r has. Without one, it returns a key that the client will refuse.
func (r keyring) selectKey(serverName string) *peerKey {
	for id := range strings.SplitSeq(serverName, ".") {
		if index := slices.IndexFunc(r, func(key *peerKey) bool { return key.id == id }); index >= 0 {
			return r[index]
		}
	}
	return r[len(r)-1]
}

// newTLSConfig returns the configuration of either end of one connection. The client offers the IDs of its keys
// as the server name, the server selects one, and each proves possession of it. The handshake sets *peer to the
// key that the other end has presented.
func (r keyring) newTLSConfig(peer **peerKey, protocols ...string) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		NextProtos:                  protocols,
		ServerName:                  strings.Join(r.listIDs(), ".") + serverNameSuffix,
		ClientAuth:                  tls.RequireAnyClientCert,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		InsecureSkipVerify:          true, // VerifyConnection replaces chain verification.
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			return &r.selectKey(hello.ServerName).certificate, nil
		},
		VerifyConnection: func(state tls.ConnectionState) error {
			if *peer = r.findKey(state.PeerCertificates[0].PublicKey); *peer == nil {
				return errSecretMismatch
			}
			return nil
		},
		// A client verifies the server before it sends its own certificate.
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &(*peer).certificate, nil
		},
	}
}
