package routing

import "sync/atomic"

// The cluster is congested if more than a congestionDivisor-th of the leaders' answers report an overload. One busy
// host among many does not reach that.
const congestionDivisor = 10

// congestionMeter counts answers. It is safe for concurrent use.
type congestionMeter struct{ answerCount, overloadedCount atomic.Int64 }

func (m *congestionMeter) recordAnswer(isOverloaded bool) {
	m.answerCount.Add(1)
	if isOverloaded {
		m.overloadedCount.Add(1)
	}
}

// SampleCongestion reports whether the answers since its last call show a congested cluster.
func (r *Router) SampleCongestion() (isCongested bool) {
	return congestionDivisor*r.congestion.overloadedCount.Swap(0) > r.congestion.answerCount.Swap(0)
}
