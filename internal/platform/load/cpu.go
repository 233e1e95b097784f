package load

import (
	"sync"
	"time"
)

// CPUMeter derives the recent CPU use from samples of a process's CPU time. Its zero value is ready for concurrent use.
type CPUMeter struct {
	mu                   sync.Mutex
	older, newer, latest cpuSample
}

type cpuSample struct {
	takenAt time.Time
	cpuTime time.Duration
}

// RecordCPUTime takes the present total. It should be called several times in each period.
func (m *CPUMeter) RecordCPUTime(cpuTime time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	current := cpuSample{time.Now(), cpuTime}
	if m.newer.takenAt.IsZero() {
		m.older, m.newer = current, current
	} else if current.takenAt.Sub(m.newer.takenAt) >= period {
		m.older, m.newer = m.newer, current
	}
	m.latest = current
}

// GetCores returns the mean number of busy cores in the one to two periods before the last sample.
func (m *CPUMeter) GetCores() float32 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return float32(m.latest.cpuTime-m.older.cpuTime) / float32(max(m.latest.takenAt.Sub(m.older.takenAt), time.Second))
}
