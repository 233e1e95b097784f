// Package scheduler is the interface to the patched Go runtime of the simulation binary.
//
// That runtime runs one goroutine at a time in a testing/synctest bubble, and takes every choice
// from one seeded generator: the next goroutine, preemptions, select cases, timer ties, map order
// and math/rand. In a binary without the patch, the functions of this package are nil.
package scheduler

// Process stands for an operating system process. Goroutines, and the functions given to
// time.AfterFunc and context.AfterFunc, inherit it from their creator. A nil Process never stops.
type Process = struct {
	// IsStopped keeps the goroutines of the process from being scheduled. Call ResumeProcesses
	// after clearing it.
	IsStopped bool
	// OnPanic runs on a goroutine of the process that is about to panic.
	OnPanic func(value any)
}

var (
	// RunBubble runs main in simulated time. Before a goroutine that holds no mutex locks one, it
	// is preempted with a probability of preemptionPercent.
	RunBubble func(seed uint64, preemptionPercent uint32, main func())
	// SwapProcess moves the calling goroutine to process and returns its previous one. It blocks
	// while process is stopped.
	SwapProcess func(process *Process) *Process
	// ResumeProcesses schedules the goroutines whose process is no longer stopped.
	ResumeProcesses func()
	// RunUnobserved runs function, which must not block, without any effect on later choices.
	RunUnobserved func(function func())
)
