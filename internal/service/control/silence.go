package control

import (
	"context"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

//go:generate go tool msgp -file silence.go -o silence_gen.go -io=false -tests=false -unexported
//msgp:vartuple silence silenceList

// silence is for how long the control leaders have observed no heartbeat of a member.
type silence struct {
	Node     core.NodeID
	Duration time.Duration
}

// silenceList covers the members that are silent and not yet dead.
type silenceList struct {
	Silences []silence
}

var (
	setSilencesCommand = shard.NewCommand[silenceList, codec.Empty](shard.Control, 19)

	// silenceRow passes a silenceList to the next leader. It changes every second while a member is
	// suspect, so it is not a record, which every mirror would have to store.
	silenceRow = shard.Row{Table: 16, Key: "silences"}
)

func applySetSilences(tx *shard.Transaction, list *silenceList) error {
	tx.Set(silenceRow, list)
	return nil
}

// loadSilences returns what earlier leaders have observed of the members that are still suspect.
func (s *Service) loadSilences(ctx context.Context, leader *shard.Leader) []silence {
	var list silenceList
	if err := leader.Read(func(reader *shard.Reader) { reader.Get(silenceRow, &list) }); err != nil {
		leader.LogFailure(ctx, "load the silences", err)
		return nil
	}
	return slices.DeleteFunc(list.Silences, func(stored silence) bool {
		member, _ := s.mirror.GetMember(stored.Node)
		return member.Liveness != core.Suspect
	})
}

func (s *Service) storeSilences(ctx context.Context, silences []silence) error {
	_, err := setSilencesCommand.Call(ctx, s.config.Router, shard.Header{}, &silenceList{Silences: silences})
	return err
}
