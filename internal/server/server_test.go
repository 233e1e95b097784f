//go:build linux

package server

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"log/slog"
	"math/big"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/node"
)

func newTestConfig(t *testing.T) Config {
	return Config{
		Node:          node.Config{Directory: t.TempDir(), Host: "host", Logger: slog.New(slog.DiscardHandler)},
		ListenAddress: "127.0.0.1:0", PeerAddress: "127.0.0.1:0", Secret: rand.Text() + rand.Text(), MaxConnections: 10,
	}
}

func TestRunRefusesUnsafeOrIncompleteConfigurations(t *testing.T) {
	for expected, modify := range map[string]func(*Config){
		"--allow-plain-http": func(c *Config) { c.ListenAddress = ":0" },
		"set --advertise":    func(c *Config) { c.Node.Address = "0.0.0.0:1" },
		"--advertise-url":    func(c *Config) { c.Node.Endpoint = "host:80" },
		"--join":             func(c *Config) { c.Node.JoinAddresses = []string{"host"} },
		"given together":     func(c *Config) { c.KeyFile = "key" },
		"load --tls-cert":    func(c *Config) { c.CertificateFile, c.KeyFile = "missing", "missing" },
		"cluster secret":     func(c *Config) { c.Secret = "short" },
	} {
		config := newTestConfig(t)
		modify(&config)
		require.ErrorContains(t, Run(t.Context(), config), expected)
		require.NoFileExists(t, config.Node.Directory+"/FORMAT")
	}
}

const certificateLifetime = time.Minute

func writeCertificate(t *testing.T, config *Config, serial int64) {
	public, private, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(serial), NotAfter: time.Now().Add(certificateLifetime)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	require.NoError(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(private)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(config.CertificateFile,
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600))
	require.NoError(t, os.WriteFile(config.KeyFile,
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
}

func TestCertificateIsReloadedUnlessInvalid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newTestConfig(t)
		config.CertificateFile, config.KeyFile = t.TempDir()+"/certificate", t.TempDir()+"/key"
		writeCertificate(t, &config, 1)
		tlsConfig, err := newTLSConfig(&config)
		require.NoError(t, err)
		getSerial := func() int64 {
			time.Sleep(certificateReloadInterval)
			certificate, err := tlsConfig.GetCertificate(&tls.ClientHelloInfo{})
			require.NoError(t, err)
			return certificate.Leaf.SerialNumber.Int64()
		}
		require.EqualValues(t, 1, getSerial())
		require.NoError(t, os.Truncate(config.KeyFile, 10))
		require.EqualValues(t, 1, getSerial())
		writeCertificate(t, &config, 2)
		require.EqualValues(t, 2, getSerial())
	})
}

func TestRefusedRequestWithAStalledBodyIsClosed(t *testing.T) {
	server := httptest.NewServer(limitStalls(http.NotFoundHandler(), 50*time.Millisecond))
	defer server.Close()
	connection, err := net.Dial("tcp", server.Listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	fmt.Fprint(connection, "PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: 10\r\n\r\n")
	require.NoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
	_, err = io.ReadAll(connection)
	require.NoError(t, err)
}

func TestPeersAreDialedFromTheListeningAddress(t *testing.T) {
	var listeners [2]net.Listener
	for index := range listeners {
		listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.%d:0", index+2))
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, listener.Close()) })
		listeners[index] = listener
	}
	connection, err := newPeerDialer(listeners[0])(t.Context(), listeners[1].Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	require.Equal(t, "127.0.0.2", connection.LocalAddr().(*net.TCPAddr).IP.String())
}
