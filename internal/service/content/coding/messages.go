package coding

import "github.com/wutong-build/dedupvol/internal/core"

//go:generate go tool msgp -file messages.go -o codec_gen.go -io=false -tests=false -unexported
//msgp:vartuple Job jobResult sumRequest

// Job asks a node to create fragments of Content.
type Job struct {
	Content core.Content
	Scheme  core.Scheme
	// Targets has the node for each fragment index, or zero for a fragment that is not needed.
	Targets []core.NodeID
	// SourceSeed is that of Coder.Rebuild.
	SourceSeed uint64
	// IsUrgent means that a save waits, so the job is not paced and waits for no paced one. It needs core.Version5.
	IsUrgent bool
}

type jobResult struct {
	Encoding core.Encoding
	Epoch    core.Epoch
	// IsPartial marks a keepalive, which another result follows.
	IsPartial bool
	// FailedTarget, if nonzero in a partial result, is the node that has caused the error that follows.
	FailedTarget core.NodeID
}

// sumRequest asks for the result of erasure.Code.SumCells for the cells of Summed, which is a part of Sources.
type sumRequest struct {
	Content      core.Content
	Stripe       int64
	Target       int
	Sources      []int
	Summed       []int
	IsBackground bool
}
