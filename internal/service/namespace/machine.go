package namespace

import (
	"context"
	"fmt"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// MachineConfig holds the dependencies of the namespace's leaders.
type MachineConfig struct {
	Members             core.Membership
	DeliverAcquisitions shard.Delivery[Acquisition]
	DeliverReleases     shard.Delivery[core.Fingerprint]
}

// NewMachine returns the namespace state machine.
func NewMachine(config MachineConfig) *shard.Machine {
	collector := newWatermarkCollector()
	tasks := []shard.Task{
		Acquisitions.NewTask(config.DeliverAcquisitions),
		Releases.SelectRows(isAcquired).NewTask(config.DeliverReleases),
		collector.runRounds, expireLinks, markTemporaryLinks,
	}
	machine := &shard.Machine{
		Kind: shard.Namespace, PrimaryTable: linkTable, Tasks: tasks,
		Measure: func(reader *shard.Reader, key shard.Key, value []byte) shard.Counters {
			return measureLink(new(decodeLink(reader, key, value)))
		},
	}
	linkCommand.Handle(machine, applyLink)
	linkCommand.WaitForOutbox(machine)
	linkCommand.CheckSuccess(machine, config.checkConfirmers)
	unlinkCommand.Handle(machine, applyUnlink)
	unlinkCommand.WaitForOutbox(machine)
	markTemporaryCommand.Handle(machine, applyMarkTemporary)
	raiseFloorCommand.Handle(machine, applyRaiseFloor)
	reportQuery.Handle(machine, serveReport)
	watermarkQuery.Handle(machine, collector.serveWatermark)
	statQuery.Handle(machine, serveStat)
	listQuery.Handle(machine, serveList)
	RefResolver.Handle(machine, func(reader *shard.Reader, key shard.Key, id [16]byte) bool {
		current := getLink(reader, key)
		return current != nil && current.Ref == id
	})
	return machine
}

func applyLink(tx *shard.Transaction, key shard.Key, request *linkRequest) (linkResult, error) {
	current := getLink(&tx.Reader, key)
	if err := request.Precondition.Check(current); err != nil {
		return linkResult{}, err
	}
	if current != nil {
		releaseLink(tx, current)
	}
	file := &request.File
	file.Modified = tx.Time()
	tx.Set(shard.Row{Table: linkTable, Key: key}, file)
	file.Path = core.Path(key)
	if file.Attributes.Expires != 0 {
		tx.Set(makeExpiryRow(file), &file.Ref)
	}
	if file.Size > 0 && !tx.IsFormat1() { // format 1 added the ref before the link
		content := core.Content{Fingerprint: file.Fingerprint, Size: file.Size, Replicas: request.Blobs, MD5: file.MD5}
		Acquisitions.Enqueue(tx, key, file.Ref, &Acquisition{Content: content, Epoch: tx.Epoch()})
	}
	tx.Counters().Add(measureLink(file))
	return linkResult{Ref: file.Ref, Fingerprint: file.Fingerprint, Size: file.Size, Modified: file.Modified, MD5: file.MD5}, nil
}

func applyUnlink(tx *shard.Transaction, key shard.Key, precondition *core.Precondition) (codec.Empty, error) {
	current := getLink(&tx.Reader, key)
	if err := precondition.Check(current); err != nil {
		return codec.Empty{}, err
	}
	if current == nil {
		return codec.Empty{}, newNotFoundError(key)
	}
	tx.Delete(shard.Row{Table: linkTable, Key: key})
	releaseLink(tx, current)
	return codec.Empty{}, nil
}

// releaseLink undoes everything that came with the link of file, apart from its row.
func releaseLink(tx *shard.Transaction, file *core.File) {
	if file.Size > 0 {
		Releases.Enqueue(tx, shard.Key(file.Path), file.Ref, &file.Fingerprint)
	}
	if file.Attributes.Expires != 0 {
		tx.Delete(makeExpiryRow(file))
	}
	tx.Counters().Subtract(measureLink(file))
}

// isAcquired holds back a release whose acquisition is still queued. At the index it would find no
// ref, and the ref that the acquisition then added would never be released.
func isAcquired(reader *shard.Reader, row shard.Row) bool {
	return Acquisitions.Get(reader, row.Key, row.ID) == nil
}

// serveStat reads the link first, so a missing acquisition was delivered and is not still to come.
func serveStat(_ context.Context, reader *shard.Reader, key shard.Key, _ *codec.Empty) (Resolution, error) {
	current := getLink(reader, key)
	if current == nil {
		return Resolution{}, newNotFoundError(key)
	}
	return Resolution{File: *current, Acquisition: Acquisitions.Get(reader, key, current.Ref)}, nil
}

// getLink returns nil for an absent path.
func getLink(reader *shard.Reader, key shard.Key) *core.File {
	file := &core.File{}
	if !reader.Get(shard.Row{Table: linkTable, Key: key}, file) {
		return nil
	}
	file.Path = core.Path(key)
	return file
}

func decodeLink(reader *shard.Reader, key shard.Key, value []byte) (file core.File) {
	reader.Decode(value, &file)
	file.Path = core.Path(key)
	return file
}

// measureLink counts visible files as Items, and the logical bytes as Bytes. It depends only on the stored
// link, so a removal subtracts what was added, whichever version wrote the link.
func measureLink(file *core.File) shard.Counters {
	counters := shard.Counters{Rows: 1, Bytes: file.GetLogicalSize()}
	if !file.Path.IsHidden() {
		counters.Items = 1
	}
	return counters
}

func newNotFoundError(key shard.Key) error { return fmt.Errorf("%w: path %q", core.ErrNotFound, key) }
