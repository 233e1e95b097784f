package namespace

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/database"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/scripttest"
)

// generateArtifact returns a file of a build with 256 files, in one of 100 pipelines.
func generateArtifact(number int) core.File {
	build := number / 256
	path := fmt.Sprintf("team/pipeline-%02d/build-%07d/artifacts/%016x.tar.gz", build%100, build, rand.Uint64())
	return core.File{Path: core.Path(path), Ref: core.NewID[core.RefID]()}
}

// BenchmarkApply saves b.N files with idempotency keys, and deletes them. Use -benchtime 200000x.
func BenchmarkApply(b *testing.B) {
	const buildLength = 256
	follower := scripttest.NewFollower(b, NewMachine(MachineConfig{}).Machine)
	var saveEntries, deleteEntries [][]byte
	for first := 0; first < b.N; first += buildLength {
		var links []fsm.Call[linkRequest, linkResult]
		var unlinks []UnlinkCall
		var acquisitions []fsm.Record[Acquisition]
		var releases []fsm.Record[Release]
		for number := first; number < min(first+buildLength, b.N); number++ {
			file := generateArtifact(number)
			header := fsm.Header{Key: shard.Key(file.Path), ID: core.NewID[core.CommandID](), Epoch: 1, Expires: 1}
			request := linkRequest{
				File:       core.File{Ref: file.Ref, Size: 16 << 10, Fingerprint: sha256.Sum256(file.Ref[:])},
				Confirmers: []core.NodeID{1, 2},
			}
			links = append(links, fsm.Call[linkRequest, linkResult]{Header: header, Request: request})
			header.ID = core.NewID[core.CommandID]()
			unlinks = append(unlinks, UnlinkCall{Header: header})
			row := fsm.Row{Key: header.Key, ID: file.Ref}
			acquisitions = append(acquisitions, fsm.Record[Acquisition]{Row: row})
			releases = append(releases, fsm.Record[Release]{Row: row})
		}
		saveEntries = append(saveEntries, linkCommand.EncodeEntry(follower.Standalone, links),
			Acquisitions.EncodeAcknowledgements(follower.Standalone, acquisitions))
		deleteEntries = append(deleteEntries, unlinkCommand.EncodeEntry(follower.Standalone, unlinks),
			Releases.EncodeAcknowledgements(follower.Standalone, releases))
	}
	follower.MeasureEntries("save", b.N, saveEntries)
	follower.MeasureEntries("delete", b.N, deleteEntries)
}

// BenchmarkUsage measures a shard of the size at which it splits.
func BenchmarkUsage(b *testing.B) {
	const linkCount = 1_000_000
	db, err := database.Open(database.Config{
		FS: vfs.Default, Directory: b.TempDir(), Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(b, err)
	defer db.Close()
	full := fsm.NewStandalone(db, NewMachine(MachineConfig{}).Machine)
	for number := range linkCount {
		file := generateArtifact(number)
		_, err := linkCommand.CallStandalone(full, fsm.Header{Key: shard.Key(file.Path)},
			&linkRequest{File: core.File{Ref: file.Ref}})
		require.NoError(b, err)
	}
	reader, usage, index := full.NewReader(), &usageIndexes{}, &usageIndex{}
	usage.byShard.Store(reader.Descriptor().ID, index)
	b.Run("build", func(b *testing.B) {
		for b.Loop() {
			index.blocks = scanBlocks(reader, keyRange{"", maxKey})
		}
	})
	keys := makePrefixRange("team/")
	request := &usageRequest{End: keys.end, Prefix: "team/", Limit: core.MaxListLimit}
	b.Run("total", func(b *testing.B) {
		for b.Loop() {
			response, _ := usage.serveTotal(b.Context(), reader, keys.start, request)
			require.EqualValues(b, linkCount, response.Total.FileCount)
		}
	})
	b.Run("100 directories", func(b *testing.B) {
		for b.Loop() {
			response, _ := usage.serveChildren(b.Context(), reader, keys.start, request)
			require.Len(b, response.Children, 100)
		}
	})
	benchmarkUpdate := func(b *testing.B, update func(*fsm.Transaction, *core.File)) {
		machine := &fsm.Machine{Kind: shard.Namespace}
		linkCommand.Handle(machine,
			func(tx *fsm.Transaction, key shard.Key, request *linkRequest) (linkResult, error) {
				defer update(tx, &request.File)
				return linkWriter{&usageIndexes{}}.applyLink(tx, key, request)
			})
		for updated := fsm.NewStandalone(db, machine); b.Loop(); {
			file := generateArtifact(rand.IntN(linkCount))
			_, err := linkCommand.CallStandalone(updated, fsm.Header{Key: shard.Key(file.Path)},
				&linkRequest{File: file})
			require.NoError(b, err)
		}
	}
	b.Run("link", func(b *testing.B) { benchmarkUpdate(b, func(*fsm.Transaction, *core.File) {}) })
	b.Run("link and block", func(b *testing.B) {
		benchmarkUpdate(b, func(tx *fsm.Transaction, file *core.File) { usage.recordChange(tx, file, summarizeLink) })
	})
}
