package index

import (
	"context"
	"iter"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// The functions in this file give a shard's leader its background work. Package maintenance
// supplies the policy.

type repairCall = fsm.Call[core.CommandID, codec.Empty]

// RepairRequest is a queued check of the replicas of one entry.
type RepairRequest struct {
	Fingerprint core.Fingerprint
	id          core.CommandID
}

// NewRepairQueue returns a queue that passes the requests to process, until FinishRepair.
func NewRepairQueue(process func(context.Context, []RepairRequest)) multiraft.Queue[RepairRequest] {
	return multiraft.Queue[RepairRequest]{
		Table: repairTable, Process: process, IsSerial: true,
		Decode: func(reader *fsm.Reader, row fsm.Row, value []byte) RepairRequest {
			request := RepairRequest{Fingerprint: DecodeKey(row.Key)}
			reader.Decode(value, &request.id)
			return request
		},
	}
}

// FinishRepair dequeues request, unless the entry has a newer one. After a failure it stays queued.
func (c *Client) FinishRepair(ctx context.Context, request RepairRequest) {
	_, _ = finishRepairCommand.Call(ctx, c.router, fsm.Header{Key: EncodeKey(request.Fingerprint)}, &request.id)
}

func scanNodeRows(reader *fsm.Reader, node core.NodeID) iter.Seq2[fsm.Row, []byte] {
	return scanNodeRowsFrom(reader, node, "")
}

func scanNodeRowsFrom(reader *fsm.Reader, node core.NodeID, start shard.Key) iter.Seq2[fsm.Row, []byte] {
	first := fsm.Row{Table: nodeTable, Partition: uint64(node), Key: start}
	return reader.ScanUntil(first, fsm.Row{Table: nodeTable, Partition: first.Partition + 1})
}

// ListsNode reports whether an entry of the shard has a blob on node.
func ListsNode(reader *fsm.Reader, node core.NodeID) bool {
	for range scanNodeRows(reader, node) {
		return true
	}
	return false
}

// ScanEntriesOnNodes yields each entry of the shard that has a blob on one of nodes, once. It includes
// entries without refs, because they may be linked again.
func ScanEntriesOnNodes(reader *fsm.Reader, nodes []core.NodeID) iter.Seq2[core.Fingerprint, *Entry] {
	return func(yield func(core.Fingerprint, *Entry) bool) {
		isVisited := map[shard.Key]bool{}
		for _, node := range nodes {
			for row := range scanNodeRows(reader, node) {
				if isVisited[row.Key] {
					continue
				}
				isVisited[row.Key] = true
				if entry, exists := getEntry(reader, row.Key); exists && !yield(DecodeKey(row.Key), &entry) {
					return
				}
			}
		}
	}
}

// ScanRepairRequests yields the contents whose repair is queued.
func (c *Client) ScanRepairRequests(ctx context.Context) iter.Seq2[[]core.Fingerprint, error] {
	return func(yield func([]core.Fingerprint, error) bool) {
		for records, err := range fsm.ScanTable[core.CommandID](ctx, c.router, shard.Index, repairTable) {
			fingerprints := make([]core.Fingerprint, len(records))
			for position, record := range records {
				fingerprints[position] = DecodeKey(record.Key)
			}
			if !yield(fingerprints, err) {
				return
			}
		}
	}
}
