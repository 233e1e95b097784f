//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/wutong-build/dedupvol/internal/command/bench"
	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	bucket, region = "bench", "us-east-1"
	// The other stores listen only within the command's network namespace.
	accessKey, secretKey = "bench", "bench-secret"
	s3BasePort           = 9000
)

func formatAddress(port int) string { return fmt.Sprintf("%s:%d", peerAddress, port) }

func listS3Endpoints(count int) (endpoints []string) {
	for node := 1; node <= count; node++ {
		endpoints = append(endpoints, "http://"+formatAddress(s3BasePort+node))
	}
	return endpoints
}

// connectS3 waits until each of endpoints has saved a file.
func connectS3(ctx context.Context, endpoints []string, access, secret string) (bench.Store, error) {
	config := bench.S3Config{Bucket: bucket, Region: region, AccessKey: access, SecretKey: secret}
	deadline := time.Now().Add(*settleTimeout)
	for _, endpoint := range endpoints {
		config.Endpoints = []string{endpoint}
		for {
			store, err := bench.NewS3Store(ctx, config)
			if err == nil {
				_, err = bench.Run(ctx, store, "read", bench.Parameters{Count: 1})
			}
			if err == nil {
				break
			}
			if time.Now().After(deadline) || !core.Sleep(ctx, time.Second) {
				return nil, err
			}
		}
	}
	config.Endpoints = endpoints
	return bench.NewS3Store(ctx, config)
}

// startServer starts a process that runs until the namespace ends, and logs to the directory of node.
func (t *testbed) startServer(node int, environment []string, arguments ...string) error {
	log, err := os.OpenFile(t.getNodePath(node, "log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(t.server, arguments...)
	command.Dir, command.Stdout, command.Stderr = t.getNodePath(node, ""), log, log
	environment = append(environment, "HOME="+command.Dir, "AWS_EC2_METADATA_DISABLED=true")
	command.Env = environment
	return command.Start()
}

// minio has its default code: on 24 disks, two sets with 8 data and 4 parity shards.
type minio struct{ *testbed }

func (m minio) startNodes(ctx context.Context) (bench.Store, error) {
	environment := []string{
		"MINIO_ROOT_USER=" + accessKey, "MINIO_ROOT_PASSWORD=" + secretKey, "MINIO_SITE_REGION=" + region,
		"MINIO_UPDATE=off", "MINIO_CALLHOME_ENABLE=off", "MINIO_BROWSER=off", "MINIO_CI_CD=on",
	}
	endpoints := listS3Endpoints(*nodeCount)
	var drives []string
	for index, endpoint := range endpoints {
		for _, path := range m.listDiskPaths(index + 1) {
			drives = append(drives, endpoint+path)
		}
	}
	for node := 1; node <= *nodeCount; node++ {
		arguments := []string{"server", "--quiet", "--address", formatAddress(s3BasePort + node)}
		if err := m.startServer(node, environment, append(arguments, drives...)...); err != nil {
			return nil, err
		}
	}
	return connectS3(ctx, endpoints, accessKey, secretKey)
}

// waitUntilCoded has nothing to wait for, because MinIO encodes during the save.
func (minio) waitUntilCoded(context.Context) error { return nil }

// seaweed saves two replicas, and on request encodes whole volumes with 10 data and 4 parity shards. Its metadata is
// one copy on the first node's SSD. It syncs nothing before it acknowledges a save.
type seaweed struct{ *testbed }

const (
	masterPort, filerPort, volumeBasePort = 9333, 8888, 8000
	seaweedGatewayCount                   = 4
)

func (s seaweed) startNodes(ctx context.Context) (bench.Store, error) {
	const identities = `{"identities": [{"name": "bench", "actions": ["Admin", "Read", "Write", "List"],
		"credentials": [{"accessKey": "` + accessKey + `", "secretKey": "` + secretKey + `"}]}]}`
	configPath, master := filepath.Join(s.directory, "s3.json"), "-master="+formatAddress(masterPort)
	startWeed := func(node int, subcommand string, port int, options ...string) error {
		common := []string{"-logtostderr", subcommand, "-ip.bind=" + peerAddress, fmt.Sprint("-port=", port)}
		return s.startServer(node, nil, append(common, options...)...)
	}
	errs := []error{
		os.WriteFile(configPath, []byte(identities), 0o600),
		startWeed(1, "master", masterPort, "-ip="+peerAddress, "-mdir=.", "-peers=none", "-defaultReplication=001",
			"-telemetry=false", "-volumeSizeLimitMB=4096"),
		startWeed(1, "filer", filerPort, "-ip="+peerAddress, master, "-defaultStoreDir=.", "-localSocket=filer.sock"),
	}
	for node := 1; node <= *nodeCount; node++ {
		errs = append(errs, startWeed(node, "volume", volumeBasePort+node, "-ip="+peerAddress, master, "-max=0",
			"-dir="+strings.Join(s.listDiskPaths(node), ",")))
	}
	for node := 1; node <= seaweedGatewayCount; node++ {
		errs = append(errs, startWeed(node, "s3", s3BasePort+node, "-filer="+formatAddress(filerPort),
			"-config="+configPath, "-port.iceberg=0", "-localSocket=s3.sock"))
	}
	if err := errors.Join(errs...); err != nil {
		return nil, err
	}
	core.Sleep(ctx, startupTime) // The first save spreads its volumes over the servers that have registered.
	return connectS3(ctx, listS3Endpoints(seaweedGatewayCount), accessKey, secretKey)
}

// waitUntilCoded encodes all volumes.
func (s seaweed) waitUntilCoded(ctx context.Context) error {
	const heartbeatTime = 7 * time.Second // until the master knows the sizes of the volumes
	if err := s.visitDisks((*disk).syncFileSystem); err != nil || !core.Sleep(ctx, heartbeatTime) {
		return errors.Join(err, ctx.Err())
	}
	ctx, cancel := context.WithTimeout(ctx, *settleTimeout)
	defer cancel()
	shell := exec.CommandContext(ctx, s.server, "shell", "-master="+formatAddress(masterPort),
		"-filer="+formatAddress(filerPort))
	shell.Stdin = strings.NewReader("lock\nec.encode -collection=" + bucket +
		" -fullPercent=0.001 -quietFor=1s\nunlock\n")
	shell.Env = []string{"HOME=" + s.directory}
	output, err := shell.CombinedOutput()
	shards, _ := filepath.Glob(filepath.Join(s.directory, "node-*", "disk-*", "*.ec00"))
	if err != nil || len(shards) == 0 || strings.Contains(string(output), "error:") {
		return errors.Join(err, fmt.Errorf("ec.encode has failed: %s", output[max(len(output)-1000, 0):]))
	}
	return nil
}
