package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	roundTripClass = "floor-round-trip"
	fsyncClass     = "floor-fsync"
	probeInterval  = 50 * time.Millisecond
	probeTimeout   = 2 * time.Second
	probeBytes     = 200
	fsyncBytes     = 4096
)

// Floor configures the probes that time what the machines give any program during a phase. An empty field turns its
// part off.
type Floor struct {
	// ListenAddress echoes the probes of other generators, and Peers lists the addresses of those.
	ListenAddress string
	Peers         []string
	// Directory gets a temporary file, whose first block is overwritten and synced.
	Directory string
}

// startProbes records samples until stop is called.
func (f Floor) startProbes(ctx context.Context, samples *recorder) (stop func(), _ error) {
	ctx, cancel := context.WithCancel(ctx)
	var probes sync.WaitGroup
	stop = func() {
		cancel()
		probes.Wait()
	}
	if f.ListenAddress != "" {
		listener, err := net.Listen("tcp", f.ListenAddress)
		if err != nil {
			stop()
			return nil, fmt.Errorf("listen for round trip probes: %w", err)
		}
		probes.Go(func() { serveEchoes(ctx, listener) })
	}
	if f.Directory != "" {
		file, err := os.CreateTemp(f.Directory, "fsync-probe")
		if err != nil {
			stop()
			return nil, fmt.Errorf("create the file of the fsync probe: %w", err)
		}
		probes.Go(func() { probeFsyncs(ctx, file, samples) })
	}
	if len(f.Peers) > 0 {
		probes.Go(func() { probeRoundTrips(ctx, f.Peers, samples) })
	}
	return stop, nil
}

func serveEchoes(ctx context.Context, listener net.Listener) {
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
		context.AfterFunc(ctx, func() { _ = conn.Close() })
		go func() { _, _ = io.Copy(conn, conn) }()
	}
}

func probeFsyncs(ctx context.Context, file *os.File, samples *recorder) {
	defer os.Remove(file.Name())
	defer file.Close()
	for block := make([]byte, fsyncBytes); core.Sleep(ctx, probeInterval); {
		start := time.Now()
		_, err := file.WriteAt(block, 0)
		err = errors.Join(err, file.Sync())
		samples.recordSample(fsyncClass, start, time.Since(start), 0, err)
	}
}

// probeRoundTrips omits the peers that refuse or close the connection, since their phase may have ended.
func probeRoundTrips(ctx context.Context, peers []string, samples *recorder) {
	connections, message := map[string]net.Conn{}, make([]byte, probeBytes)
	for core.Sleep(ctx, probeInterval) {
		peer := peers[rand.IntN(len(peers))]
		if connections[peer] == nil {
			conn, err := (&net.Dialer{Timeout: probeTimeout}).DialContext(ctx, "tcp", peer)
			if err != nil {
				continue
			}
			context.AfterFunc(ctx, func() { _ = conn.Close() })
			connections[peer] = conn
		}
		conn, start := connections[peer], time.Now()
		_ = conn.SetDeadline(start.Add(probeTimeout))
		_, _ = conn.Write(message) // A read also fails after a failed write.
		_, err := io.ReadFull(conn, message)
		if err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			samples.recordSample(roundTripClass, start, time.Since(start), 0, nil)
		}
		if err != nil {
			_ = conn.Close()
			delete(connections, peer)
		}
	}
}

// writeLimit compares the saves with the floor. The limit of a new save is three round trips and two fsyncs: the bytes
// to a second host, the link to its leader, and from there to the followers.
func (r *Report) writeLimit(w io.Writer) {
	roundTrip, fsync, newSaves := r.findRow(roundTripClass), r.findRow(fsyncClass), r.findRow(newClass)
	if roundTrip.Count == 0 || fsync.Count == 0 || newSaves.Count == 0 {
		return
	}
	formatRatio := func(latency, floor Latency) string {
		if latency == infiniteLatency {
			return "inf"
		}
		return fmt.Sprintf("%.1fx", float64(latency)/float64(floor))
	}
	limit := 3*roundTrip.P50 + 2*fsync.P50
	fmt.Fprintf(w, "  new saves: p50 is %s the limit of %s ms, p99 is %s that of a round trip\n",
		formatRatio(newSaves.P50, limit), limit, formatRatio(newSaves.P99, roundTrip.P99))
}
