package index

import (
	"cmp"
	"context"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// The functions in this file give a shard's leader its background work. Package maintenance
// supplies the policy.

// VisitRefs passes all refs of the leader's shard to visit, in batches.
func VisitRefs(ctx context.Context, leader *shard.Leader, visit func(context.Context, []Ref)) {
	shard.Queue[Ref]{Table: refTable, Decode: decodeRef, Process: visit, IsSerial: true}.RunPass(ctx, leader)
}

type repairCall = shard.Call[core.CommandID, codec.Empty]

// RepairRequest is a queued check of the replicas of one entry.
type RepairRequest struct {
	Fingerprint core.Fingerprint
	id          core.CommandID
}

// NewRepairTask returns a task that passes the queued requests to process, until FinishRepair.
func NewRepairTask(process func(context.Context, []RepairRequest)) shard.Task {
	return shard.Queue[RepairRequest]{
		Table: repairTable, Process: process, IsSerial: true,
		Decode: func(reader *shard.Reader, row shard.Row, value []byte) RepairRequest {
			request := RepairRequest{Fingerprint: DecodeKey(row.Key)}
			reader.Decode(value, &request.id)
			return request
		},
	}.Run
}

// FinishRepair dequeues request, unless the entry has a newer one. After a failure it stays queued.
func (c *Client) FinishRepair(ctx context.Context, request RepairRequest) {
	_, _ = finishRepairCommand.Call(ctx, c.router, shard.Header{Key: EncodeKey(request.Fingerprint)}, &request.id)
}

// ListContentOnNodes returns the content of the leader's shard that has a replica on one of nodes,
// most referenced first. It includes entries without refs, because they may be linked again.
func ListContentOnNodes(leader *shard.Leader, nodes []core.NodeID) ([]core.Fingerprint, error) {
	var fingerprints []core.Fingerprint
	refCounts := map[core.Fingerprint]int64{}
	err := leader.Read(func(reader *shard.Reader) {
		for _, node := range nodes {
			first, end := shard.Row{Table: nodeTable, Partition: uint64(node)}, shard.Row{Table: nodeTable, Partition: uint64(node) + 1}
			for row := range reader.ScanUntil(first, end) {
				fingerprint := DecodeKey(row.Key)
				if _, isListed := refCounts[fingerprint]; !isListed {
					entry, _ := getEntry(reader, row.Key)
					fingerprints, refCounts[fingerprint] = append(fingerprints, fingerprint), entry.RefCount
				}
			}
		}
	})
	slices.SortFunc(fingerprints, func(a, b core.Fingerprint) int { return cmp.Compare(refCounts[b], refCounts[a]) })
	return fingerprints, err
}
