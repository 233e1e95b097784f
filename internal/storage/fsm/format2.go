package fsm

import "github.com/wutong-build/dedupvol/internal/core/codec"

// IsBeforeFormat3 is IsFormat1 for the commands of formats 1 and 2.
func (t *Transaction) IsBeforeFormat3() bool { return !t.isSummed }

// ApplyFormat2Entry is ApplyEntry as if format 2 had logged the commands of data.
func (s *Standalone) ApplyFormat2Entry(data []byte) error {
	var current Proposal
	if err := codec.Decode(data, &current); err != nil {
		return err
	}
	return s.ApplyEntry(codec.Encode(&Proposal{Time: current.Time, Operations: current.Operations, Epoch: current.Epoch}))
}
