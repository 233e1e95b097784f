package health

import "time"

//go:generate go tool msgp -file format.go -o codec_gen.go -io=false -tests=false -unexported
//msgp:vartuple latencies paddedPing

// latencies holds the results of one node's probes.
type latencies struct {
	Sync      time.Duration
	RoundTrip time.Duration
}

type paddedPing struct {
	Padding []byte
}
