package transport

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

// A rotation has two steps, and each completes on all nodes before the next begins. First the new secret is
// added as Secrets.Next, and clients move their connections to it. Then it replaces Secrets.Current, and the
// connections that remain on the old one are closed. See journal/secret-rotation.md.

const (
	// NextSecretSuffix turns the path of the secret file into that of the file with Secrets.Next.
	NextSecretSuffix   = ".next"
	secretPollInterval = time.Second

	// A client starts nothing on a connection that is older than redialAge and lacks its newest key.
	redialAge = 5 * time.Second
	// RevocationDelay is how long calls and streams may continue after their key is removed or their link replaced.
	RevocationDelay = 30 * time.Second
)

var errReplaced = errors.New("connection was replaced after a change of the cluster secret")

// Secrets are shared by all nodes of a cluster. Each has at least MinSecretLength characters.
type Secrets struct {
	Current string
	// Next is empty outside a rotation.
	Next string
}

// TrimSecret removes what an editor or a shell adds to a secret.
func TrimSecret(text string) string { return strings.TrimSpace(strings.TrimPrefix(text, "\ufeff")) }

// ReadSecrets reads the secret file path, and the file with NextSecretSuffix if that exists.
func ReadSecrets(path string) (Secrets, error) {
	// In this order, a concurrent rename of the one file to the other cannot hide the new secret.
	next, err := os.ReadFile(path + NextSecretSuffix)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Secrets{}, err
	}
	current, err := os.ReadFile(path)
	return Secrets{Current: TrimSecret(string(current)), Next: TrimSecret(string(next))}, err
}

// deriveKeyring reuses the keys of previous, so that their connections stay valid.
func deriveKeyring(secrets Secrets, previous keyring) (keyring, error) {
	current, err := derivePeerKey(secrets.Current)
	if err != nil {
		return nil, err
	}
	keys := keyring{current}
	if secrets.Next != "" && secrets.Next != secrets.Current {
		next, err := derivePeerKey(secrets.Next)
		if err != nil {
			return nil, fmt.Errorf("next secret: %w", err)
		}
		keys = keyring{next, current}
	}
	for index, key := range keys {
		if reused := previous.findKey(key.publicKey); reused != nil {
			keys[index] = reused
		}
	}
	return keys, nil
}

func (t *Transport) getKeyring() keyring { return *t.keys.Load() }

// ListSecretIDs identifies the secrets that t accepts, the newest first. An ID does not reveal its secret.
func (t *Transport) ListSecretIDs() []string { return t.getKeyring().listIDs() }

// setSecrets refuses secrets that have none in common with those in use, because they would isolate the node.
// Calls must not be concurrent.
func (t *Transport) setSecrets(secrets Secrets) error {
	previous := t.getKeyring()
	keys, err := deriveKeyring(secrets, previous)
	if err != nil {
		return err
	}
	removed := slices.DeleteFunc(slices.Clone(previous), func(key *peerKey) bool { return slices.Contains(keys, key) })
	if len(removed) == len(previous) {
		return fmt.Errorf("%w: a new secret must first be in the file with the suffix %s, or needs a restart",
			core.ErrInvalid, NextSecretSuffix)
	}
	t.keys.Store(&keys)
	for _, key := range removed {
		time.AfterFunc(RevocationDelay, key.revoke)
	}
	return nil
}

// WatchSecretFile applies each change of the files that ReadSecrets reads, until ctx ends. After an error it keeps
// the secrets in use. It returns at once for a pipe or a device, which cannot be read again.
func (t *Transport) WatchSecretFile(ctx context.Context, path string) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return
	}
	for applied, loggedError := t.config.Secrets, ""; core.Sleep(ctx, secretPollInterval); {
		secrets, err := ReadSecrets(path)
		if err == nil && secrets != applied {
			if err = t.setSecrets(secrets); err == nil {
				applied = secrets
				t.config.Logger.Info("loaded the cluster secrets", "secret_ids", t.ListSecretIDs())
			}
		}
		if err == nil {
			loggedError = ""
		} else if err.Error() != loggedError {
			loggedError = err.Error()
			t.config.Logger.Warn("keeping the previous cluster secrets", "secret_file", path, "error", err)
		}
	}
}

// bindKey completes a successful handshake.
func (c *connection) bindKey() {
	closeSocket := c.close
	stop := context.AfterFunc(c.key.revoked, closeSocket)
	c.handshakeTime = time.Now()
	c.close = func() {
		stop()
		closeSocket()
	}
}

// needsRedial reports whether a new connection might get a newer key than conn has.
func (t *Transport) needsRedial(conn *connection) bool {
	return conn.key != t.getKeyring()[0] && time.Since(conn.handshakeTime) >= redialAge
}

// retireIfOutdated reports whether l must be replaced, and then schedules its end.
func (t *Transport) retireIfOutdated(l *link) bool {
	select {
	case <-l.connected:
	default:
		return false
	}
	if !t.needsRedial(l.conn) {
		return false
	}
	time.AfterFunc(RevocationDelay, func() { l.cancel(errReplaced) })
	return true
}
