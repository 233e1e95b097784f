package faults_test

import (
	"flag"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/faultinject"
	"github.com/wutong-build/dedupvol/test/testcluster"
)

var isExhaustive = flag.Bool("exhaustive", false, "run every combination in the tests of erasure coding")

const (
	codedHostCount = 8
	codedScheme    = "rs(4,2)"
)

// encodingSteps lists the steps in the order in which an encoding reaches them.
var encodingSteps = []faultinject.Step{
	faultinject.StepStartFragment,
	faultinject.StepSealFragment,   // written
	faultinject.StepVerifyFragment, // durable
	faultinject.StepProbe,          // verified
	faultinject.StepDelete,         // listed
}

// suspendedEncoding is a file whose encoding has reached a breakpoint.
type suspendedEncoding struct {
	*testcluster.Cluster
	t       *testing.T
	path    string // empty once the content has no path
	content []byte

	encoder, fragmentHost, indexLeader *testcluster.Node
	// finishFault, if set, runs after the encoding has resumed.
	finishFault func()
}

type encodingFault struct {
	name    string
	sizeMiB int
	inject  func(*suspendedEncoding)
}

var encodingFaults = []encodingFault{
	{"cut the power of a fragment host", 5, func(e *suspendedEncoding) { e.fragmentHost.CutPower() }},
	{"cut the power of the encoder", 5, func(e *suspendedEncoding) { e.encoder.CutPower() }},
	{"cut the power of the index leader", 5, func(e *suspendedEncoding) { e.indexLeader.CutPower() }},
	{"kill a fragment host", 5, func(e *suspendedEncoding) { e.fragmentHost.Kill() }},
	{"kill the encoder", 5, func(e *suspendedEncoding) { e.encoder.Kill() }},
	{"kill the index leader", 5, func(e *suspendedEncoding) { e.indexLeader.Kill() }},
	{"delay past the fence", 5, func(*suspendedEncoding) { time.Sleep(fenceDelay) }},
	{"delete", 5, (*suspendedEncoding).deletePath},
	{"delete and link again", 5, (*suspendedEncoding).replacePath},
	{"drain a fragment host", 5, (*suspendedEncoding).drainFragmentHost},
	{"long read", 40, (*suspendedEncoding).startLongRead}, // more than readahead and sockets hold
}

func (e *suspendedEncoding) deletePath() {
	require.NoError(e.t, e.Nodes[0].DeleteFile(e.t.Context(), e.path))
	e.path = ""
}

func (e *suspendedEncoding) replacePath() {
	path := e.path + "-again"
	e.deletePath()
	saved := runInBackground(func() error {
		_, err := e.Nodes[0].PutDigestFirst(e.t.Context(), path, testcluster.HashContent(e.content), e.content)
		return err
	})
	e.path, e.finishFault = path, func() { require.NoError(e.t, <-saved) }
}

func (e *suspendedEncoding) drainFragmentHost() {
	id := e.fragmentHost.GetReport().Node.String()
	e.RetryCommand("node", "drain", id)
	e.finishFault = func() {
		e.WaitForConvergence()
		e.fragmentHost.WaitForReport(func(report faultinject.Report) bool { return report.Usage.BlobCount == 0 })
		require.NoError(e.t, e.Nodes[0].VerifyFile(e.t.Context(), e.path, e.content))
		e.RetryCommand("node", "drain", "--cancel", id)
	}
}

func (e *suspendedEncoding) startLongRead() {
	request := e.Nodes[0].NewRequest(e.t.Context(), http.MethodGet, "/v1/files/"+e.path, nil)
	response, err := testcluster.HTTPClient.Do(request)
	require.NoError(e.t, err)
	e.finishFault = func() {
		defer response.Body.Close()
		e.requireOnlyFragments()
		actual, err := io.ReadAll(response.Body)
		require.NoError(e.t, err)
		require.Equal(e.t, testcluster.HashContent(e.content), testcluster.HashContent(actual))
	}
}

// setBreakpoint sets it last on suspended, which resumes then.
func (e *suspendedEncoding) setBreakpoint(step faultinject.Step, suspended *testcluster.Node) {
	breakpoint := faultinject.Breakpoint{Step: step}
	if step != faultinject.StepStartFragment {
		breakpoint.Fingerprint = testcluster.HashContent(e.content)
	}
	for _, node := range append(e.ListRunningNodes(suspended), suspended) {
		node.SetFaults(faultinject.Settings{Breakpoint: breakpoint})
	}
}

func (e *suspendedEncoding) waitForStep(step faultinject.Step) *testcluster.Node {
	hasReachedStep := func(node *testcluster.Node) bool { return node.GetReport().ReachedStep == step }
	var index int
	testcluster.WaitUntil(e.t, func() error {
		index = slices.IndexFunc(e.Nodes, hasReachedStep)
		return testcluster.Checkf(index >= 0, "no node has reached the step %q", step)
	})
	return e.Nodes[index]
}

// saveAndSuspend saves the content, and lets its encoding run to the last of steps.
func (e *suspendedEncoding) saveAndSuspend(steps []faultinject.Step) {
	fingerprint := testcluster.HashContent(e.content)
	e.setBreakpoint(steps[0], e.Nodes[0])
	require.NoError(e.t, e.Nodes[0].PutFile(e.t.Context(), e.path, e.content))
	e.encoder = e.waitForStep(steps[0])
	e.indexLeader = findLeader(e.t, e.Cluster, shard.Index, string(fingerprint[:]))
	peer := e.encoder.GetReport().BreakpointPeer
	isPeer := func(node *testcluster.Node) bool { return node.PeerAddress == peer }
	e.fragmentHost = e.Nodes[slices.IndexFunc(e.Nodes, isPeer)]
	suspended := e.encoder
	for _, step := range steps[1:] {
		e.setBreakpoint(step, suspended)
		suspended = e.waitForStep(step)
	}
}

// requireOnlyFragments waits until the disks hold six fragments of the content, and no seventh.
func (e *suspendedEncoding) requireOnlyFragments() {
	e.WaitForScheme(e.content, codedScheme)
	require.EqualValues(e.t, 6, e.WaitForConvergence().BlobCount)
	e.WaitForBlobBytes(int64(len(e.content)) * 151 / 100)
}

func (f encodingFault) runAtStep(t *testing.T, cluster *testcluster.Cluster, stepIndex int) {
	name := fmt.Sprintf("%s before the step %q", f.name, encodingSteps[stepIndex])
	t.Log(name)
	e := &suspendedEncoding{
		Cluster: cluster, t: t, path: "file", content: testcluster.GenerateContent(name, f.sizeMiB<<20),
	}
	e.saveAndSuspend(encodingSteps[:stepIndex+1])
	f.inject(e)
	clearFaults(cluster)
	e.StartNodes()
	if e.finishFault != nil {
		e.finishFault()
	}
	e.WaitUntilHealthy()
	if e.path != "" {
		e.requireOnlyFragments()
		require.NoError(t, e.fragmentHost.VerifyFile(t.Context(), e.path, e.content))
		e.deletePath()
	}
	e.RequireContents()
	e.WaitForBlobBytes(0)
}

// startConvertingCluster is startCluster for nodes that code every file after its save.
func startConvertingCluster(t *testing.T) *testcluster.Cluster {
	return testcluster.Start(t, testcluster.Config{
		NodeCount: codedHostCount, ServeFlags: []string{"--content-cache=0"}, Faults: &faultinject.Config{DefersCoding: true},
	})
}

func TestInterruptedEncoding(t *testing.T) {
	t.Parallel()
	if !*isExhaustive {
		encodingFaults[0].runAtStep(t, startConvertingCluster(t), len(encodingSteps)-1)
		return
	}
	for _, fault := range encodingFaults {
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			cluster := startConvertingCluster(t)
			for stepIndex := range encodingSteps {
				fault.runAtStep(t, cluster, stepIndex)
			}
		})
	}
}
