package control

import (
	"context"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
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
	setSilencesCommand = fsm.NewCommand[silenceList, codec.Empty](shard.Control, 19)

	// silenceRow passes a silenceList to the next leader. It changes every second while a member is
	// silent, so it is not a record, which every mirror would have to store.
	silenceRow = fsm.Row{Table: 16, Key: "silences"}
)

func applySetSilences(tx *fsm.Transaction, list *silenceList) error {
	tx.Set(silenceRow, list)
	return nil
}

// loadSilences returns nothing after an error, which only delays a repair.
func loadSilences(leader *multiraft.Leader) []silence {
	var list silenceList
	if leader.Read(func(reader *fsm.Reader) { reader.Get(silenceRow, &list) }) != nil {
		return nil
	}
	return list.Silences
}

// storeSilences writes no log entry if the shard already has silences.
func (s *Service) storeSilences(ctx context.Context, leader *multiraft.Leader, silences []silence) error {
	if slices.Equal(silences, loadSilences(leader)) {
		return nil
	}
	_, err := setSilencesCommand.Call(ctx, s.config.Router, fsm.Header{}, &silenceList{Silences: silences})
	return err
}
