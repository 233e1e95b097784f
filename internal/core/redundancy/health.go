package redundancy

import (
	"math"

	"github.com/wutong-build/dedupvol/internal/core"
)

//go:generate go tool msgp -file health.go -o codec_gen.go -io=false -tests=false
//msgp:vartuple Health

// unlimitedTolerance is the tolerance of an empty set of content.
const unlimitedTolerance = math.MaxInt8

// Health describes the redundancy of a set of content.
type Health struct {
	// QueuedCount is the number of entries that do not have their target scheme.
	QueuedCount int64
	// Tolerance is the lowest number of further host failures that any of the content survives.
	// ConvergedTolerance omits the content that is still stored as it was saved.
	Tolerance, ConvergedTolerance int
}

// NewHealth returns the Health of no content.
func NewHealth() Health {
	return Health{Tolerance: unlimitedTolerance, ConvergedTolerance: unlimitedTolerance}
}

// AddContent includes content of class that survives failureCount host failures.
func (h *Health) AddContent(topology *Topology, class Class, failureCount int) {
	failureCount = max(failureCount, 0)
	h.Tolerance = min(h.Tolerance, failureCount)
	if class.Scheme != core.NewReplicaScheme(MinReplicaCount) || topology.IsFinal(class) {
		h.ConvergedTolerance = min(h.ConvergedTolerance, failureCount)
	}
}

// AddUnlistedContents includes count new contents that the index does not list yet. Each was acknowledged with MinReplicaCount
// replicas.
func (h *Health) AddUnlistedContents(count int64) {
	if count > 0 {
		h.QueuedCount, h.Tolerance = h.QueuedCount+count, min(h.Tolerance, MinReplicaCount-1)
	}
}

// Merge includes the content of other.
func (h *Health) Merge(other Health) {
	h.QueuedCount += other.QueuedCount
	h.Tolerance = min(h.Tolerance, other.Tolerance)
	h.ConvergedTolerance = min(h.ConvergedTolerance, other.ConvergedTolerance)
}

// SubtractHosts assumes that all content has lost its blobs on hostCount further hosts.
func (h *Health) SubtractHosts(hostCount int) {
	for _, tolerance := range []*int{&h.Tolerance, &h.ConvergedTolerance} {
		if *tolerance != unlimitedTolerance {
			*tolerance = max(*tolerance-hostCount, 0)
		}
	}
}
