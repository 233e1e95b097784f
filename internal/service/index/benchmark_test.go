package index

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/testsupport/scripttest"
)

func generateAcquisitions(directory string, count int, isSealed bool) []Acquisition {
	acquisitions := make([]Acquisition, count)
	for number := range acquisitions {
		acquisitions[number].Ref = Ref{
			Fingerprint: sha256.Sum256(fmt.Append(nil, number)), ID: core.NewID[core.RefID](), Epoch: 1,
			Path: core.Path(fmt.Sprintf("team/pipeline/%s/artifacts/%07d.tar.gz", directory, number)),
		}
		if isSealed {
			acquisitions[number].Sealed = core.Content{Size: 16 << 10, Replicas: []core.Location{
				{Node: 1, Blob: core.NewID[core.BlobID]()}, {Node: 2, Blob: core.NewID[core.BlobID]()},
			}}
		}
	}
	return acquisitions
}

// BenchmarkApply saves b.N new files, saves a duplicate of each, and deletes the duplicates. Use -benchtime 200000x.
func BenchmarkApply(b *testing.B) {
	const batchLength = 256
	follower := scripttest.NewFollower(b, NewMachine(MachineConfig{}).Machine)
	var newEntries, duplicateEntries, releaseEntries [][]byte
	for batch := range slices.Chunk(generateAcquisitions("new", b.N, true), batchLength) {
		newEntries = append(newEntries, commitCommand.EncodeEntry(follower.Standalone, listCommitCalls(batch)),
			acquireCommand.EncodeEntry(follower.Standalone, listAcquireCalls(batch)))
	}
	for batch := range slices.Chunk(generateAcquisitions("duplicate", b.N, false), batchLength) {
		var refs []Ref
		for _, acquisition := range batch {
			refs = append(refs, acquisition.Ref)
		}
		duplicateEntries = append(duplicateEntries,
			acquireCommand.EncodeEntry(follower.Standalone, listAcquireCalls(batch)))
		releaseEntries = append(releaseEntries,
			releaseRefCommand.EncodeEntry(follower.Standalone, listRefCalls[codec.Empty](refs)))
	}
	follower.MeasureEntries("new", b.N, newEntries)
	follower.MeasureEntries("duplicate", b.N, duplicateEntries)
	follower.MeasureEntries("delete", b.N, releaseEntries)
}
