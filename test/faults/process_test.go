package faults_test

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/testsupport/faultinject"
	"github.com/wutong-build/dedupvol/test/testcluster"
	"github.com/wutong-build/dedupvol/test/workload"
)

// longestPeerTimeout is the time after which a node drops the upload or the pin of a silent peer.
const longestPeerTimeout = 30 * time.Second

var processFaults = []fault{
	{"kill", func(h *harness) { h.crashNode((*testcluster.Node).Kill) }},
	{"pause", func(h *harness) { h.pauseNode(h.holdFault) }},
	{
		"pause past every timeout", func(h *harness) {
			h.pauseNode(func() { time.Sleep(longestPeerTimeout + 2*time.Second) })
		},
	},
	{"kill all", (*harness).killAllNodes},
	{"crash loop", (*harness).crashRepeatedly},
	{"kill agent", (*harness).killAgent},
	{"clock jump forward", func(h *harness) { h.shiftClock(1) }},
	{"clock jump backward", func(h *harness) { h.shiftClock(-1) }},
}

// powerFaults also discard the writes that a node has not synced.
var powerFaults = []fault{
	{"power cut", func(h *harness) { h.crashNode((*testcluster.Node).CutPower) }},
	{"power cut of all", func(h *harness) {
		for _, node := range h.Nodes {
			node.CutPower()
		}
		h.StartNodes()
	}},
}

func (h *harness) crashNode(crash func(*testcluster.Node)) {
	victim := h.chooseVictim()
	crash(victim)
	h.holdFault()
	h.load.WaitForWrites(10)
	victim.Start()
}

func (h *harness) pauseNode(hold func()) {
	victim := h.chooseVictim()
	victim.Pause()
	hold()
	h.load.WaitForWrites(10)
	victim.Resume()
}

func (h *harness) killAllNodes() {
	h.KillNodes()
	for _, index := range h.random.Perm(len(h.Nodes)) {
		h.Nodes[index].Start()
		time.Sleep(time.Duration(h.random.IntN(500)) * time.Millisecond)
	}
}

// crashRepeatedly kills a node during its recovery from the previous kill.
func (h *harness) crashRepeatedly() {
	victim := h.chooseVictim()
	for range 5 {
		victim.Kill()
		victim.Start()
		time.Sleep(time.Duration(h.random.IntN(400)) * time.Millisecond)
	}
}

// killAgent kills `dedupvol put` in the middle of its body, of which a proxy forwards only a part.
// The final listing would show its path.
func (h *harness) killAgent() {
	source := filepath.Join(h.Directory, "agent-input")
	content := workload.Content{Seed: h.random.Uint64(), Size: 24 << 20}.Generate()
	require.NoError(h.t, os.WriteFile(source, content, 0o600))
	proxy, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(h.t, err)
	defer proxy.Close()
	go forwardConnections(proxy, strings.TrimPrefix(h.chooseNode().URL, "http://"), 22<<20) // Coding starts after 8 MiB.
	agent := h.NewCommand("put", source, workload.Prefix+"killed-agent")
	agent.Env = append(agent.Env, "DEDUPVOL_ENDPOINTS=http://"+proxy.Addr().String())
	require.NoError(h.t, agent.Start())
	defer func() {
		require.NoError(h.t, agent.Process.Kill())
		require.ErrorContains(h.t, agent.Wait(), "killed")
	}()
	testcluster.WaitUntil(h.t, func() error {
		// A coded upload divides each block among its fragments, so only the start is contiguous.
		return testcluster.Checkf(len(h.ListHolders(content[:4<<10])) > 0, "no disk has the start of the upload")
	})
}

// forwardConnections discards what a client sends after its first limit bytes.
func forwardConnections(listener net.Listener, address string, limit int64) {
	for downstream, err := listener.Accept(); err == nil; downstream, err = listener.Accept() {
		go func() {
			defer downstream.Close()
			if upstream, err := net.Dial("tcp", address); err == nil {
				defer upstream.Close()
				go func() { _, _ = io.Copy(downstream, upstream) }()
				_, _ = io.CopyN(upstream, downstream, limit)
				_, _ = io.Copy(io.Discard, downstream)
			}
		}()
	}
}

func (h *harness) shiftClock(sign int) {
	victim := h.chooseVictim()
	offset := time.Duration(sign) * []time.Duration{
		10 * time.Minute, 30 * time.Hour, 10 * 365 * 24 * time.Hour,
	}[h.random.IntN(3)]
	readCount := victim.GetReport().ShiftedClockReadCount
	h.load.RecordEvent("clock offset", "endpoint", victim.URL, "offset", offset.String())
	victim.SetFaults(faultinject.Settings{ClockOffset: offset})
	victim.WaitForReport(func(report faultinject.Report) bool { return report.ShiftedClockReadCount > readCount })
	h.holdFault()
	h.load.WaitForWrites(10)
	victim.SetFaults(faultinject.Settings{})
}
