package probe

import "github.com/wutong-build/dedupvol/internal/core"

//go:generate go tool msgp -file messages.go -o codec_gen.go -io=false -tests=false -unexported
//msgp:vartuple probeResponse

type probeResponse struct {
	Presence []core.Presence
	// Host is the blobrpc.Host.Name of the node that answers.
	Host string
}
