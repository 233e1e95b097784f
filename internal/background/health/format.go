package health

import "time"

//go:generate go tool msgp -file format.go -o codec_gen.go -io=false -tests=false -unexported
//msgp:vartuple latencies paddedPing ProcessorSample

// latencies holds the results of one node's probes.
type latencies struct {
	Sync      time.Duration
	RoundTrip time.Duration
}

type paddedPing struct {
	Padding []byte
}

// ProcessorSample describes about one second of a process. It is zero for an idle one.
type ProcessorSample struct {
	// Lateness is the mean time from the expiry of a timer until its goroutine runs. Each counts up to maxTimerLateness.
	Lateness time.Duration
	// Utilization is the busy fraction of the processors that the process may use.
	Utilization float64
	// ProbeDuration is the shortest time of a fixed computation.
	ProbeDuration time.Duration
}
