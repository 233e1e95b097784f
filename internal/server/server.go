//go:build linux

// Package server runs one node as a process: it adds the sockets, TLS and the HTTP front ends.
package server

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/api/gateway"
	"github.com/wutong-build/dedupvol/internal/api/registry"
	"github.com/wutong-build/dedupvol/internal/background/health"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/counters"
	"github.com/wutong-build/dedupvol/internal/platform/transport"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
)

const (
	// handoverTimeout is reached only if no other voter can lead, as when all nodes stop at once.
	handoverTimeout = 2 * time.Second
	logFlushTimeout = 2 * time.Second
	headerTimeout   = 10 * time.Second
	idleTimeout     = 2 * time.Minute
	maxHeaderBytes  = 64 << 10
)

// openNode is replaced in the binary that the fault tests build.
var openNode = node.Open

// Config configures Run.
type Config struct {
	// Node lacks its FS, Transport, Clock and OnFatal, and may lack its Address and Endpoint.
	Node          node.Config
	ListenAddress string
	PeerAddress   string
	Secret        string
	// NextSecret is set during a rotation. SecretFile, if not empty, is watched for changes of both.
	NextSecret string
	SecretFile string

	CertificateFile string
	KeyFile         string
	// AllowsPlainHTTP permits a ListenAddress other than loopback without a certificate.
	AllowsPlainHTTP bool
	MaxConnections  int
	MaxRequests     int
	// ShutdownDelay is how long a stopping node accepts requests after it has failed readiness, and
	// ShutdownTimeout how long it then waits for those in progress, and for the transfers of its peers.
	ShutdownDelay   time.Duration
	ShutdownTimeout time.Duration
	// SlowRequest is the duration from which a request is in the node's log. AccessLogFile, if not empty, gets all.
	SlowRequest   time.Duration
	AccessLogFile string

	accessLog *gateway.AccessLog
}

// Run serves until ctx ends, and then stops gracefully. A storage error exits the process.
func Run(ctx context.Context, config Config) (err error) {
	logger := config.Node.Logger
	tlsConfig, err := newTLSConfig(&config)
	if err != nil {
		return err
	}
	stopAccessLog, err := startAccessLog(&config)
	if err != nil {
		return err
	}
	defer stopAccessLog()
	clientListener, peerListener, err := openListeners(&config)
	if err != nil {
		return err
	}
	defer clientListener.Close()
	defer peerListener.Close()
	secrets := transport.Secrets{Current: config.Secret, Next: config.NextSecret}
	peers, err := transport.New(transport.Config{Secrets: secrets, Logger: logger, Dial: newPeerDialer(peerListener)})
	if err != nil {
		return err
	}
	defer peers.Close()

	config.Node.FS, config.Node.Transport, config.Node.Clock = counters.WrapFS(vfs.Default), peers, time.Now
	config.Node.ListSecretIDs = peers.ListSecretIDs
	config.Node.MeasureSchedulingDelay = new(health.SchedulingMeter).MeasureMeanDelay
	config.Node.SampleProcessor = (&health.ProcessorMeter{MeasureCPUTime: measureCPUTime}).TakeSample
	config.Node.MeasureCPUTime = measureCPUTime
	config.Node.OnFatal = func(err error) {
		logger.Error("fatal storage error", "error", err)
		os.Exit(1)
	}
	config.Node.NewFrontEndTask = func(local *node.Node) multiraft.Task {
		return registry.NewRetentionTask(local.Volume, local.Mirror, logger)
	}
	local, err := openNode(config.Node)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, local.Close()) }()
	// The directory holds tokens and content, and may have existed with a wider mode.
	if err := os.Chmod(config.Node.Directory, 0o700); err != nil {
		return fmt.Errorf("restrict the data directory to its owner: %w", err)
	}

	tasks, stopping := errgroup.WithContext(ctx)
	handler := gateway.SendHeartbeats(newHandler(stopping, tasks, &config, local), local.CheckReady)
	clients := newClientServer(stopping, &config, clientListener, tlsConfig, handler)
	tasks.Go(func() error { return peers.Serve(peerListener, local.Endpoint) })
	tasks.Go(clients.acceptConnections)
	tasks.Go(func() error { return local.WaitForEviction(stopping) })
	if config.SecretFile != "" {
		go peers.WatchSecretFile(stopping, config.SecretFile) // A stalled file system must not delay the stop.
	}
	logger.Info("started", "node", local.ID(), "host", config.Node.Host, "url", config.Node.Endpoint,
		"peer_address", config.Node.Address)

	<-stopping.Done()
	logger.Info("stopping", "cause", context.Cause(stopping))
	stopGracefully(&config, local, clients.finishRequests)
	return errors.Join(clients.Close(), peers.Close(), tasks.Wait())
}

// startAccessLog sets config.accessLog. stop writes the last lines, unless the file stalls for logFlushTimeout.
func startAccessLog(config *Config) (stop func(), err error) {
	if config.AccessLogFile == "" {
		return func() {}, nil
	}
	if config.accessLog, err = gateway.OpenAccessLog(config.AccessLogFile, config.Node.Logger); err != nil {
		return nil, fmt.Errorf("--access-log: %w", err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	flushed := make(chan struct{})
	go func() {
		defer close(flushed)
		config.accessLog.Run(ctx)
	}()
	return func() {
		cancel()
		select {
		case <-flushed:
		case <-time.After(logFlushTimeout):
		}
	}, nil
}

func stopGracefully(config *Config, local *node.Node, finishRequests func(context.Context) error) {
	start := time.Now()
	handover, cancel := context.WithTimeout(context.Background(), handoverTimeout)
	defer cancel()
	local.Drain(handover)
	time.Sleep(config.ShutdownDelay - time.Since(start))
	requests, cancel := context.WithTimeout(context.Background(), config.ShutdownTimeout)
	defer cancel()
	if finishRequests(requests) != nil || local.WaitForPeerTransfers(requests) != nil {
		config.Node.Logger.Warn("aborting the requests in progress", "shutdown_timeout", config.ShutdownTimeout)
	}
}
