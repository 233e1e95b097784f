package namespace

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// replayEffects has the effects in which the link commands of formats 2 and 3 differ.
type replayEffects struct {
	IsOtherTimeTrashed, IsOtherTypeAccepted, IsSignatureTagMoved bool
	TrashSequence                                                uint64
	ReleaseEpoch                                                 core.Epoch
}

func replayLinks(t *testing.T, version core.ClusterVersion) (effects replayEffects) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer db.Close()
	s := fsm.NewStandalone(db, NewMachine(MachineConfig{}).Machine)
	_, err = protectCommand.CallStandalone(s, fsm.Header{}, &protectionSet{
		Version:  core.PolicyVersion{Sequence: 1},
		Policies: core.Policies{{Prefix: "immutable/", IsImmutable: true}, {Prefix: "trash/", TrashAge: time.Hour}},
	})
	require.NoError(t, err)
	s.Version = version
	original := core.File{Fingerprint: core.Fingerprint{1}, Size: 1, Ref: core.RefID{1}}
	overwriteOriginal := func(key shard.Key, fingerprint core.Fingerprint, attributes core.Attributes) error {
		replacement := linkRequest{
			File:         core.File{Fingerprint: fingerprint, Size: 1, Ref: core.RefID{2}, Attributes: attributes},
			Precondition: core.Precondition{Ref: original.Ref},
		}
		return s.ApplyEntry(linkCommand.EncodeEntry(s, []fsm.Call[linkRequest, linkResult]{
			{Header: fsm.Header{Key: key}, Request: linkRequest{File: original}},
			{Header: fsm.Header{Key: key}, Request: replacement},
		}))
	}

	otherTime := core.Attributes{Metadata: map[string]string{"x-amz-meta-" + core.FileTimeName: "1ns"}}
	require.NoError(t, overwriteOriginal("trash/time", original.Fingerprint, otherTime))
	effects.IsOtherTimeTrashed = s.NewReader().Has(makeTrashRow("trash/time", original.Ref))
	otherType := core.Attributes{ContentType: "a/b"}
	effects.IsOtherTypeAccepted = overwriteOriginal("immutable/type", original.Fingerprint, otherType) == nil
	signatureTag, _ := core.ParseImageReference("immutable:sha256-" + strings.Repeat("0", 64) + ".sig")
	effects.IsSignatureTagMoved = overwriteOriginal(shard.Key(signatureTag), core.Fingerprint{2}, otherType) == nil

	require.NoError(t, overwriteOriginal("trash/content", core.Fingerprint{2}, otherType))
	var trashed TrashedFile
	require.True(t, s.NewReader().Get(makeTrashRow("trash/content", original.Ref), &trashed))
	effects.TrashSequence = trashed.Sequence
	require.NoError(t, overwriteOriginal("plain", core.Fingerprint{2}, otherType))
	effects.ReleaseEpoch = Releases.Get(s.NewReader(), "plain", original.Ref).Epoch
	return effects
}

func TestLoggedLinksKeepTheEffectsOfTheirFormat(t *testing.T) {
	require.Equal(t, replayEffects{IsOtherTimeTrashed: true, IsOtherTypeAccepted: true},
		replayLinks(t, core.Version2))
	require.Equal(t, replayEffects{IsSignatureTagMoved: true, TrashSequence: 1, ReleaseEpoch: 1},
		replayLinks(t, core.MaxVersion))
}
