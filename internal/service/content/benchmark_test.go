package content

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/transport"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

// startDiskCluster returns nodes on the real disk and on loopback TLS. The first two hold the
// replicas of whatever the first one saves.
func startDiskCluster(b *testing.B, nodeCount int, directory string) (services []*Service) {
	c := &testCluster{Membership: rpctest.NewMembership(nodeCount)}
	c.preferSecondNode()
	for index := range c.Members {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(b, err)
		c.Members[index].Address = listener.Addr().String()
		peers, err := transport.New(transport.Config{
			Secrets: transport.Secrets{Current: strings.Repeat("x", transport.MinSecretLength)},
			Logger:  slog.New(slog.DiscardHandler),
		})
		require.NoError(b, err)
		b.Cleanup(func() { require.NoError(b, peers.Close()) })
		service := startService(b, c, c.Members[index].ID, peers, vfs.Default, blob.Config{
			FS: vfs.Default, Directory: fmt.Sprint(directory, "/", index),
		})
		go func() { _ = peers.Serve(listener, service.Endpoint) }()
		services = append(services, service)
	}
	return services
}

// BenchmarkSaveAndRead saves a file, and reads it through a replica host and through another host.
func BenchmarkSaveAndRead(b *testing.B) {
	for _, size := range []int64{16 << 10, 32 << 20, 1 << 30} {
		b.Run(fmt.Sprint("size=", size), func(b *testing.B) {
			services, random := startDiskCluster(b, 3, b.TempDir()), rand.NewChaCha8([32]byte{})
			chunk := make([]byte, min(size, 1<<20))
			durations := map[string]time.Duration{}
			for b.Loop() {
				_, _ = random.Read(chunk)
				var chunks []io.Reader
				for range size / int64(len(chunk)) {
					chunks = append(chunks, bytes.NewReader(chunk))
				}
				start := time.Now()
				upload, err := services[0].Stage(b.Context(), io.MultiReader(chunks...), size)
				require.NoError(b, err)
				content := core.Content{Fingerprint: upload.Fingerprint(), Size: size}
				content.Replicas, _, err = upload.Seal(b.Context())
				require.NoError(b, err)
				upload.Close()
				durations["save"] += time.Since(start)
				for index, name := range []string{"local-read", "remote-read"} {
					start = time.Now()
					readWholeContent(b, services[2*index], content)
					durations[name] += time.Since(start)
				}
			}
			for name, duration := range durations {
				b.ReportMetric(duration.Seconds()*1e3/float64(b.N), name+"-ms")
			}
		})
	}
}

// BenchmarkReadByScheme reads 256 MiB through a node that holds none of it.
func BenchmarkReadByScheme(b *testing.B) {
	const size = 256 << 20
	for _, scheme := range []core.Scheme{core.NewReplicaScheme(2), {DataCount: 16, ParityCount: 4}} {
		b.Run(scheme.String(), func(b *testing.B) {
			services := startDiskCluster(b, 22, b.TempDir())
			content := saveRandomContent(b, services[0], 0, size)
			if scheme.IsCoded() {
				require.NoError(b, convertContent(b, services[0], &content, scheme))
			}
			services[len(services)-1].Cache.Capacity = 0
			b.SetBytes(size)
			for b.Loop() {
				readWholeContent(b, services[len(services)-1], content)
			}
		})
	}
}

func saveRandomContent(b *testing.B, service *Service, seed byte, size int64) core.Content {
	upload, err := service.Stage(b.Context(), io.LimitReader(rand.NewChaCha8([32]byte{seed}), size), size)
	require.NoError(b, err)
	defer upload.Close()
	replicas, _, err := upload.Seal(b.Context())
	require.NoError(b, err)
	return core.Content{Fingerprint: upload.Fingerprint(), Size: size, Replicas: replicas}
}

func readWholeContent(b *testing.B, service *Service, content core.Content) {
	reader, err := service.Open(b.Context(), content, 0, content.Size, nil)
	require.NoError(b, err)
	defer reader.Close()
	_, err = io.Copy(io.Discard, reader)
	require.NoError(b, err)
}
