package admission

import (
	"context"
	"math"
)

const (
	// maxSmallBytes is the largest amount that Grow takes from Limits.SmallBytes. It covers a listing
	// of a few paths, with which the registry finds a blob.
	maxSmallBytes = 512 << 10
	// maxSmallBodySize is the largest bodySize for which GrowDecoded uses Limits.SmallBytes.
	maxSmallBodySize = 64 << 10
)

// Reservation is a part of the memory of a Request. It ends with the request unless it is released
// earlier. It is not safe for concurrent use.
type Reservation struct {
	request *Request // nil if nothing is limited
	held    amounts
}

// NewReservation returns an empty Reservation for the request in ctx.
func NewReservation(ctx context.Context) Reservation { return Reservation{request: getRequest(ctx)} }

// Grow waits for byteCount further bytes. It has the errors of Admit.
func (m *Reservation) Grow(ctx context.Context, byteCount int64) error {
	return m.acquireMemory(ctx, byteCount, byteCount <= maxSmallBytes)
}

// GrowDecoded is Grow for the values decoded from a body of bodySize bytes. A small body counts as small
// whatever it decodes to, so that large transfers cannot block ordinary manifests and part lists.
func (m *Reservation) GrowDecoded(ctx context.Context, byteCount, bodySize int64) error {
	return m.acquireMemory(ctx, byteCount, byteCount <= maxSmallBytes || bodySize <= maxSmallBodySize)
}

func (m *Reservation) acquireMemory(ctx context.Context, byteCount int64, isSmall bool) error {
	if byteCount == 0 || !m.lockRequest() {
		return nil
	}
	defer m.request.controller.mu.Unlock()
	kind, err := m.request.acquireMemory(ctx, byteCount, isSmall)
	if err == nil {
		m.held[kind] += byteCount
	}
	return err
}

// TryGrow takes byteCount bytes of Limits.OptionalBytes if they are free. It never waits.
func (m *Reservation) TryGrow(byteCount int64) bool {
	if !m.lockRequest() {
		return true
	}
	defer m.request.controller.mu.Unlock()
	if !m.request.tryAcquire(optionalMemory, byteCount) {
		return false
	}
	m.held[optionalMemory] += byteCount
	return true
}

// Shrink releases byteCount bytes, or all if the reservation has fewer.
func (m *Reservation) Shrink(byteCount int64) {
	if m.held == (amounts{}) || !m.lockRequest() {
		return
	}
	defer m.request.controller.mu.Unlock()
	var released amounts
	for kind := range resourceCount {
		released[kind] = min(m.held[kind], byteCount)
		m.held[kind] -= released[kind]
		byteCount -= released[kind]
	}
	m.request.release(released)
}

// Release empties the reservation.
func (m *Reservation) Release() { m.Shrink(math.MaxInt64) }

// KeepForResponse moves the memory to the request, and releases what the previous call moved there.
// It suits the pages of a listing, each of which replaces the last.
func (m *Reservation) KeepForResponse() {
	if !m.lockRequest() {
		return
	}
	defer m.request.controller.mu.Unlock()
	m.request.release(m.request.responseHeld)
	m.request.responseHeld, m.held = m.held, amounts{}
}

// lockRequest locks controller.mu if there is an unfinished request, and reports whether it did.
func (m *Reservation) lockRequest() bool {
	r := m.request
	if r == nil {
		return false
	}
	r.controller.mu.Lock()
	if r.isFinished {
		r.controller.mu.Unlock()
		return false
	}
	r.joinAccount("") // for a request that was never admitted
	return true
}

// acquireMemory returns the resource from which it took byteCount.
func (r *Request) acquireMemory(ctx context.Context, byteCount int64, isSmall bool) (resource, error) {
	if isSmall && r.tryAcquire(smallMemory, byteCount) {
		return smallMemory, nil
	}
	return memory, r.acquire(ctx, memory, byteCount)
}
