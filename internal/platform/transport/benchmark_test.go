//go:build unix

package transport

import (
	"context"
	"fmt"
	"net"
	"runtime"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// measureCPU runs operation b.N times on workerCount goroutines, after one untimed run, and reports
// the CPU time of the whole process: client and server, user and system.
func measureCPU(b *testing.B, workerCount int, operation func() error) {
	b.Helper()
	getCPUTime := func() int64 {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	require.NoError(b, operation())
	b.ReportAllocs()
	b.ResetTimer()
	start := getCPUTime()
	var group errgroup.Group
	var startedCount atomic.Int64
	for range workerCount {
		group.Go(func() (err error) {
			for err == nil && startedCount.Add(1) <= int64(b.N) {
				err = operation()
			}
			return err
		})
	}
	require.NoError(b, group.Wait())
	b.ReportMetric(float64(getCPUTime()-start)/float64(b.N), "cpu-ns/op")
}

func BenchmarkCall(b *testing.B) {
	for _, size := range []int{200, 16 << 10} {
		for _, callerCount := range []int{1, 64} {
			b.Run(fmt.Sprintf("size=%d/callers=%d", size, callerCount), func(b *testing.B) {
				client, server := startPair(b)
				request := make([]byte, size)
				measureCPU(b, callerCount, func() error {
					_, err := client.Call(b.Context(), server.address, request)
					return err
				})
			})
		}
	}
}

func BenchmarkMessage(b *testing.B) {
	client, server := startPair(b)
	message := make([]byte, 200)
	measureCPU(b, 16, func() error {
		client.Send(server.address, message)
		<-server.messages
		return nil
	})
}

func BenchmarkBulkFrame(b *testing.B) {
	client, server := startPair(b)
	stream, err := client.OpenStream(b.Context(), server.address)
	require.NoError(b, err)
	payload := make([]byte, 1<<20)
	b.SetBytes(int64(len(payload)))
	measureCPU(b, 1, func() error { return stream.SendFrame(testDiscard, payload) })
	requireEcho(b, stream, testEchoAndReturn, nil)
}

func BenchmarkShortStream(b *testing.B) {
	client, server := startPair(b)
	measureCPU(b, 1, func() error {
		stream, err := client.OpenStream(b.Context(), server.address)
		if err != nil {
			return err
		}
		requireEcho(b, stream, testEchoAndReturn, nil)
		return stream.Close()
	})
}

// BenchmarkDormantLink reports the memory of both ends of a link that has carried large frames.
func BenchmarkDormantLink(b *testing.B) {
	_, server := startPair(b)
	client := newTransport(b, Config{
		Secrets: Secrets{Current: testSecret},
		Dial: func(ctx context.Context, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", server.address)
		},
	})
	measureMemory := func() float64 {
		var stats runtime.MemStats
		time.Sleep(3 * keepaliveInterval)
		for range 5 { // Each collection halves the unused part of a stack.
			runtime.GC()
		}
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc + stats.StackInuse)
	}
	before, linkCount := measureMemory(), 0
	for b.Loop() {
		linkCount++
		_, err := client.Call(b.Context(), strconv.Itoa(linkCount), make([]byte, 512<<10))
		require.NoError(b, err)
	}
	b.ReportMetric((measureMemory()-before)/float64(linkCount), "bytes/link")
}
