//go:build linux

package server

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const certificateReloadInterval = time.Second

// newTLSConfig returns nil without a certificate. Handshakes reread the files, so a renewed
// certificate needs neither a restart nor a signal. It sets config.Node.CheckCertificate.
func newTLSConfig(config *Config) (*tls.Config, error) {
	if config.CertificateFile == "" && config.KeyFile == "" {
		return nil, nil
	}
	if config.CertificateFile == "" || config.KeyFile == "" {
		return nil, errors.New("--tls-cert and --tls-key must be given together")
	}
	var current atomic.Pointer[tls.Certificate]
	loadCertificate := func() error {
		certificate, err := tls.LoadX509KeyPair(config.CertificateFile, config.KeyFile)
		if err != nil {
			return fmt.Errorf("load --tls-cert and --tls-key: %w", err)
		}
		current.Store(&certificate)
		return nil
	}
	reload := rate.Sometimes{Interval: certificateReloadInterval}
	getCertificate := func() *tls.Certificate {
		reload.Do(func() {
			if err := loadCertificate(); err != nil {
				config.Node.Logger.Warn("keeping the previous certificate", "error", err)
			}
		})
		return current.Load()
	}
	config.Node.CheckCertificate = func() error {
		if checkValidity(current.Load().Leaf) == nil {
			return nil
		}
		// A load balancer sends no handshake to a node that is not ready, so this must notice the renewal.
		return checkValidity(getCertificate().Leaf)
	}
	return &tls.Config{
		// awscli and boto3 mistake a ticket for a response while they wait for 100 Continue.
		SessionTicketsDisabled: true,
		// Small first records would split a typical file into several writes.
		DynamicRecordSizingDisabled: true,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return getCertificate(), nil
		},
	}, loadCertificate()
}

func checkValidity(certificate *x509.Certificate) error {
	switch now := time.Now(); {
	case now.After(certificate.NotAfter):
		return fmt.Errorf("the TLS certificate expired at %s", certificate.NotAfter.UTC().Format(time.RFC3339))
	case now.Before(certificate.NotBefore):
		return fmt.Errorf("the TLS certificate is not valid before %s",
			certificate.NotBefore.UTC().Format(time.RFC3339))
	}
	return nil
}

// tlsOnlyListener tells clients without TLS what is wrong. net/http does so only for some methods,
// and only in the body, which a response to HEAD lacks.
type tlsOnlyListener struct{ net.Listener }

func (l tlsOnlyListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &tlsOnlyConn{Conn: conn}, nil
}

type tlsOnlyConn struct {
	net.Conn
	isChecked bool
}

func (c *tlsOnlyConn) Read(buffer []byte) (int, error) {
	const handshakeRecordType = 22
	count, err := c.Conn.Read(buffer)
	if !c.isChecked && count > 0 {
		if c.isChecked = true; buffer[0] != handshakeRecordType {
			_, _ = io.WriteString(c.Conn,
				"HTTP/1.0 400 This port requires TLS; use https://\r\nContent-Length: 0\r\n\r\n")
			return 0, errors.New("the client does not use TLS")
		}
	}
	return count, err
}
