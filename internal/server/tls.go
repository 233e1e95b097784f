//go:build linux

package server

import (
	"crypto/tls"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const certificateReloadInterval = time.Second

// newTLSConfig returns nil without a certificate. Handshakes reread the files, so a renewed
// certificate needs neither a restart nor a signal.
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
	return &tls.Config{
		// awscli and boto3 mistake a ticket for a response while they wait for 100 Continue.
		SessionTicketsDisabled: true,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			reload.Do(func() {
				if err := loadCertificate(); err != nil {
					config.Node.Logger.Warn("keeping the previous certificate", "error", err)
				}
			})
			return current.Load(), nil
		},
	}, loadCertificate()
}
