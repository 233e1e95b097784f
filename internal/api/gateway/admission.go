package gateway

import (
	"cmp"
	"net/http"
	"runtime"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/reapi"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
)

const (
	// DefaultMaxRequests is the default of Limits.MaxRequests.
	DefaultMaxRequests = 2048
	// headerFieldCost is the memory of a parsed header field beyond its text.
	headerFieldCost = 96
	// maxScrapeCount bounds the responses of /-/metrics, which needs no token and so takes no slot.
	maxScrapeCount = 64
	// minConcurrencyPerCore keeps a core busy while its requests wait for peers and disks.
	minConcurrencyPerCore = 8
)

// Limits holds the operator's settings for admission.
type Limits struct {
	// MaxRequests bounds the authenticated requests in progress. Zero selects DefaultMaxRequests.
	MaxRequests int
	// MaxConnections is the server's limit, or zero if it has none.
	MaxConnections int
	// IsCongested is admission.Limits.IsCongested.
	IsCongested func() bool
}

// newController sets the node's budget. With the memory for uploads from peers, the connections and
// the garbage, it amounts to the 1 GiB of docs/sizing.md.
func newController(limits Limits) *admission.Controller {
	requestCount := cmp.Or(limits.MaxRequests, DefaultMaxRequests)
	// A waiting request occupies a connection that cannot be evicted, so the queues must leave some.
	spareCount := max(limits.MaxConnections-requestCount, limits.MaxConnections/2)
	return admission.New(admission.Limits{
		RequestCount:   requestCount,
		WaitingCount:   spareCount * 15 / 16,
		MemoryBytes:    448 << 20,
		SmallBytes:     32 << 20,
		OptionalBytes:  160 << 20,
		IsCongested:    limits.IsCongested,
		MinConcurrency: minConcurrencyPerCore * runtime.GOMAXPROCS(0),
	})
}

// estimateOverhead returns the memory that net/http may hold for r before a front end runs.
func estimateOverhead(r *http.Request) int64 {
	if reapi.IsCall(r) { // A call declares no length, and its front end accounts for the window.
		return EstimateHeaderBytes(r)
	}
	return EstimateHeaderBytes(r) + api.GetMaxUnreadBytes(r)
}

// EstimateHeaderBytes returns the memory that the target and the headers of r occupy.
func EstimateHeaderBytes(r *http.Request) int64 {
	byteCount := 2 * len(r.RequestURI) // raw and decoded
	for name, values := range r.Header {
		for _, value := range values {
			byteCount += headerFieldCost + len(name) + len(value)
		}
	}
	return int64(byteCount)
}
