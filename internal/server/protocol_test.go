//go:build linux

package server

import (
	"net"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/platform/transport"
)

func TestWrongPortOrSchemeIsNamed(t *testing.T) {
	config := newTestConfig(t)
	config.CertificateFile = filepath.Join(t.TempDir(), "certificate")
	config.KeyFile = filepath.Join(t.TempDir(), "key")
	writeCertificate(t, &config, 1)
	tlsConfig, err := newTLSConfig(&config)
	require.NoError(t, err)
	peers, err := transport.New(transport.Config{
		Secrets: transport.Secrets{Current: config.Secret}, Logger: config.Node.Logger,
	})
	require.NoError(t, err)
	defer peers.Close()
	startListener := func(serve func(net.Listener) error) string {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		go func() { _ = serve(listener) }()
		return listener.Addr().String()
	}
	peerAddress := startListener(func(listener net.Listener) error { return peers.Serve(listener, nil) })
	plainAddress := startListener(func(listener net.Listener) error { return serveClients(&http.Server{}, listener) })
	tlsAddress := startListener(func(listener net.Listener) error {
		return serveClients(&http.Server{TLSConfig: tlsConfig}, listener)
	})

	for url, expected := range map[string]string{
		"http://" + peerAddress:   "is a peer port",
		"https://" + peerAddress:  "is a peer port",
		"http://" + tlsAddress:    "use https://",
		"https://" + plainAddress: "use http://",
	} {
		remote, err := client.New(client.Config{Endpoints: []string{url}, Token: "token"})
		require.NoError(t, err)
		_, statErr := remote.Stat(t.Context(), "path")
		for _, err := range []error{statErr, remote.Delete(t.Context(), "path", nil)} {
			require.ErrorContains(t, err, expected)
			require.NotErrorIs(t, err, client.ErrOutcomeUnknown)
		}
		remote.Close()
	}
	for _, address := range []string{tlsAddress, plainAddress} {
		_, err := peers.Call(t.Context(), address, []byte("request"))
		require.ErrorContains(t, err, "not a peer port")
	}
}
