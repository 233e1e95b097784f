package index

import (
	"cmp"
	"context"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/service/watermark"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// A save waits for its Commit so that the content can be found by its hash. If that is late, a notice at another shard
// serves instead: whoever would report a miss first sends the Commits that it finds there. A notice stays until the
// watermark has passed it, when the acquisition of its link has listed the blobs. See journal/commit-notices.md.

// The debt of a node rises by noticeCost with each notice, and falls by one with each Commit. From maxNoticeDebt on, it sends
// no notice, so an overload adds at most a tenth to the commands.
const noticeCost, maxNoticeDebt = 10, 200

// encodeNoticeKey returns a key that is half of the key space away from that of fingerprint.
func encodeNoticeKey(fingerprint core.Fingerprint) shard.Key {
	fingerprint[0] ^= 0x80
	return EncodeKey(fingerprint)
}

// CommitHedged is CommitAll for one acquisition. If that is late, it also writes a notice, and then calls onNotice, possibly
// after its own return.
func (c *Client) CommitHedged(ctx context.Context, acquisition Acquisition, onNotice func()) CommitResult {
	if c.noticeDebt.Load() > 0 {
		c.noticeDebt.Add(-1)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(c.router.Endpoint().Silence().GetSuspicionDelay(), func() {
		if c.addNotice(ctx, &acquisition) {
			coverage.Mark("notice replaced a late commit")
			onNotice()
		}
	}).Stop()
	return c.CommitAll(ctx, []Acquisition{acquisition})[0]
}

func (c *Client) addNotice(ctx context.Context, acquisition *Acquisition) bool {
	key, shards := encodeNoticeKey(acquisition.Fingerprint), c.router.Map()
	if shards.FindID(shard.Index, key) == shards.FindID(shard.Index, acquisition.GetKey()) || c.noticeDebt.Load() >= maxNoticeDebt {
		return false
	}
	c.noticeDebt.Add(noticeCost)
	added := notice{Ref: acquisition.ID, Epoch: acquisition.Epoch, Commit: newCommitRequest(acquisition.Sealed)}
	_, err := addNoticeCommand.Call(ctx, c.router, fsm.Header{Key: key}, &added)
	return err == nil
}

// CompleteNoticedCommits sends the Commits of which fingerprints have notices, and returns an error for each. A Lookup that
// starts afterwards finds every content whose save was acknowledged before this call, while that is linked.
func (c *Client) CompleteNoticedCommits(ctx context.Context, fingerprints []core.Fingerprint) []error {
	calls := make([]fsm.Call[codec.Empty, noticeList], len(fingerprints))
	for index, fingerprint := range fingerprints {
		calls[index].Key = encodeNoticeKey(fingerprint)
	}
	noticeQuery.CallBatch(ctx, c.router, calls)
	var acquisitions []Acquisition
	var indexes []int
	for index, fingerprint := range fingerprints {
		for _, found := range calls[index].Response.Notices {
			coverage.Mark("miss found a notice")
			sealed := core.Content{Size: found.Commit.Size, Replicas: found.Commit.Replicas, MD5: found.Commit.MD5}
			ref := Ref{Fingerprint: fingerprint, ID: found.Ref, Epoch: found.Epoch}
			acquisitions, indexes = append(acquisitions, Acquisition{Ref: ref, Sealed: sealed}), append(indexes, index)
		}
	}
	errs := fsm.ListErrors(calls)
	for resultIndex, result := range c.CommitAll(ctx, acquisitions) {
		errs[indexes[resultIndex]] = cmp.Or(errs[indexes[resultIndex]], result.Err)
	}
	return errs
}

func handleNotices(machine *fsm.Machine) {
	machine.RowTypes[noticeTable] = &notice{}
	addNoticeCommand.Handle(machine, func(tx *fsm.Transaction, key shard.Key, added *notice) (codec.Empty, error) {
		tx.Set(fsm.Row{Table: noticeTable, Key: key, ID: added.Ref}, added)
		return codec.Empty{}, nil
	})
	removeNoticeCommand.Handle(machine, func(tx *fsm.Transaction, key shard.Key, ref *core.RefID) (codec.Empty, error) {
		tx.Delete(fsm.Row{Table: noticeTable, Key: key, ID: *ref})
		return codec.Empty{}, nil
	})
	noticeQuery.Handle(machine, serveNotices)
}

func serveNotices(_ context.Context, reader *fsm.Reader, key shard.Key, _ *codec.Empty) (list noticeList, _ error) {
	for _, value := range reader.ScanUntil(fsm.Row{Table: noticeTable, Key: key}, fsm.Row{Table: noticeTable, Key: key + "\x01"}) {
		var found notice
		reader.Decode(value, &found)
		list.Notices = append(list.Notices, found)
	}
	return list, nil
}

// newNoticeTask returns a task that removes the notices below the watermark.
func newNoticeTask(tracker *watermark.Tracker) multiraft.Task {
	type removal = fsm.Call[core.RefID, codec.Empty]
	return func(ctx context.Context, leader *multiraft.Leader) {
		var dueEpoch core.Epoch
		multiraft.Queue[removal]{
			Table: noticeTable, IsSerial: true,
			IsReady: func(reader *fsm.Reader, row fsm.Row) bool {
				var stored notice
				reader.Get(row, &stored)
				dueEpoch = max(dueEpoch, tracker.GetDueEpoch())
				return stored.Epoch < dueEpoch
			},
			Decode: func(_ *fsm.Reader, row fsm.Row, _ []byte) removal {
				return removal{Header: fsm.Header{Key: row.Key}, Request: row.ID}
			},
			Process: func(ctx context.Context, removals []removal) {
				if tracker.WaitUntilAbove(ctx, dueEpoch-1) == nil {
					coverage.Mark("notice removed")
					removeNoticeCommand.CallBatch(ctx, leader.Router(), removals)
				}
			},
		}.Run(ctx, leader)
	}
}
