package faults_test

import (
	"fmt"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/faultinject"
	"github.com/wutong-build/dedupvol/internal/testsupport/history"
	"github.com/wutong-build/dedupvol/test/testcluster"
	"github.com/wutong-build/dedupvol/test/workload"
)

// fenceDelay outlasts the 3 epochs of 1 s within which unlinked blobs and entries are fenced.
const fenceDelay = 5 * time.Second

type saveStep struct {
	name        string
	step        faultinject.Step
	isAfter     bool
	isDuplicate bool
}

var saveSteps = []saveStep{
	{name: "after the claim", step: faultinject.StepClaim, isAfter: true},
	{name: "before the second seal", step: faultinject.StepSeal},
	{name: "before Commit and Link", step: faultinject.StepCommitAndLink},
	{name: "before Commit", step: faultinject.StepCommit},
	{name: "after Commit", step: faultinject.StepCommit, isAfter: true},
	{name: "before Link", step: faultinject.StepLink},
	{name: "after Link", step: faultinject.StepLink, isAfter: true},
	{name: "before the probe of a duplicate", step: faultinject.StepProbe, isDuplicate: true},
	{name: "before the Link of a duplicate", step: faultinject.StepLink, isDuplicate: true},
	{name: "after the Link of a duplicate", step: faultinject.StepLink, isAfter: true, isDuplicate: true},
}

// suspendedSave names the nodes of a save that has reached its breakpoint.
type suspendedSave struct {
	*harness
	path                             string
	coordinator, indexLeader, callee *testcluster.Node
}

type stepAction struct {
	name string
	run  func(suspendedSave)
}

var (
	killCoordinator = stepAction{"kill the coordinator", func(save suspendedSave) { save.coordinator.Kill() }}
	killIndexLeader = stepAction{"kill the index leader", func(save suspendedSave) { save.indexLeader.Kill() }}
	killCallee      = stepAction{"kill the callee", func(save suspendedSave) { save.callee.Kill() }}
	delayPastFence  = stepAction{"delay past the fence", suspendedSave.waitForFence}
)

// waitForFence returns once the namespace shard refuses the epoch of the save. The load keeps its floor rising.
func (s suspendedSave) waitForFence() {
	epoch := s.coordinator.GetReport().Epoch
	time.Sleep(fenceDelay)
	isFenced := func(status multiraft.Status) bool {
		descriptor := status.Descriptor
		return descriptor.Kind == shard.Namespace && descriptor.Contains(shard.Key(s.path)) && status.Floor > epoch
	}
	testcluster.WaitUntil(s.t, func() error {
		statuses := findLeader(s.t, s.Cluster, shard.Namespace, s.path).GetReport().Shards
		return testcluster.Checkf(slices.ContainsFunc(statuses, isFenced), "epoch %d is not fenced", epoch)
	})
}

func listStepFaults(actions ...stepAction) (faults []fault) {
	for _, action := range actions {
		for _, step := range saveSteps {
			faults = append(faults, fault{action.name + " " + step.name, func(h *harness) {
				seed := h.random.Uint64()
				// A save misses the breakpoint if its coordinator has become the leader meanwhile.
				testcluster.WaitUntil(h.t, func() error {
					seed++
					return testcluster.Checkf(h.interruptSave(seed, step, action),
						"no save reached the step %q", step.name)
				})
			}})
		}
	}
	return faults
}

// interruptSave runs action while a save is suspended at step, and reports whether it got there.
func (h *harness) interruptSave(seed uint64, step saveStep, action stepAction) bool {
	content, path := workload.Content{Seed: seed, Size: 5000}, fmt.Sprint(workload.Prefix, "interrupted/", seed)
	if step.step != faultinject.StepSeal && seed%2 == 0 {
		content.Size += 1 << 20
	}
	if step.isDuplicate {
		h.load.ExecuteOperation(h.load.Client, workload.NewPut(path+"-original", content))
	}
	fingerprint := content.Hash()
	save := suspendedSave{harness: h, path: path}
	save.indexLeader = findLeader(h.t, h.Cluster, shard.Index, string(fingerprint[:]))
	save.coordinator = h.ListRunningNodes(save.indexLeader, findLeader(h.t, h.Cluster, shard.Namespace, path))[0]
	operation := workload.NewPut(path, content)
	operation.Variant = workload.VariantDigestFirst
	breakpoint := faultinject.Breakpoint{Step: step.step, Fingerprint: fingerprint, IsAfter: step.isAfter}
	outcomes, isSuspended := runToBreakpoint(save.coordinator, breakpoint, func() history.Outcome {
		return h.load.ExecuteOperation(workload.NewHTTPDriver(save.coordinator.Endpoint), operation)
	})
	if isSuspended && step.step == faultinject.StepSeal {
		// If the offer omits the coordinator, the first seal follows its timeout.
		testcluster.WaitUntil(h.t, func() error {
			hasFirstSeal := len(save.coordinator.FindReplicas(content.Generate())) > 0
			isSuspended = len(outcomes) == 0
			return testcluster.Checkf(hasFirstSeal || !isSuspended, "%s has no replica", save.coordinator.Name)
		})
	}
	if isSuspended {
		if step.isDuplicate { // The suspended save now holds the last ref, if it holds any.
			h.load.ExecuteOperation(h.load.Client, workload.NewDelete(path+"-original"))
		}
		report := save.coordinator.GetReport()
		save.callee = h.Nodes[slices.IndexFunc(h.Nodes, func(node *testcluster.Node) bool {
			return node.PeerAddress == report.BreakpointPeer
		})]
		action.run(save)
	}
	save.coordinator.SetFaults(faultinject.Settings{})
	h.load.RecordEvent(fmt.Sprint(action.name, ": ", <-outcomes), "path", path)
	h.load.ExecuteOperation(h.load.Client, workload.NewGet(path))
	h.StartNodes()
	return isSuspended
}

// runToBreakpoint starts save, and returns when it has reached breakpoint or has ended.
func runToBreakpoint[T any](
	coordinator *testcluster.Node, breakpoint faultinject.Breakpoint, save func() T,
) (result <-chan T, isSuspended bool) {
	hitCount := coordinator.GetReport().BreakpointHitCount
	coordinator.SetFaults(faultinject.Settings{Breakpoint: breakpoint})
	result = runInBackground(save)
	coordinator.WaitForReport(func(report faultinject.Report) bool {
		return report.BreakpointHitCount > hitCount || len(result) > 0
	})
	return result, len(result) == 0
}

func runInBackground[T any](run func() T) <-chan T {
	result := make(chan T, 1)
	go func() { result <- run() }()
	return result
}
