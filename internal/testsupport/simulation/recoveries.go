package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// recoveryIncident loses hosts after splits and merges that some of the survivors have missed, once or twice.
type recoveryIncident struct {
	*simulation
	// sentinels are acknowledged files that no client overwrites or deletes.
	sentinels []core.File
}

// sentinelRow is the link or the index entry of a sentinel.
type sentinelRow struct {
	kind shard.Kind
	file *core.File
}

func (s *simulation) loseHostsAfterResizes(context.Context) {
	recordMark("incident: lost hosts after splits and merges")
	incident := &recoveryIncident{simulation: s}
	for range choose(1, 1, 2) {
		incident.saveSentinels(8)
		time.Sleep(drawFaultDuration())
		incident.loseHosts()
	}
}

func (r *recoveryIncident) saveSentinels(count int) {
	for range count {
		content := r.createContent(blockSize / 2)
		request := volume.PutRequest{Body: bytes.NewReader(content), Size: int64(len(content))}
		request.Path = choose(r.paths...) + core.Path("/"+r.allocateName("sentinel"))
		_ = choose(r.instances...).sendRequest(func(ctx context.Context, n *node.Node) error {
			result, err := n.Volume.Put(ctx, request)
			if err == nil {
				r.sentinels = append(r.sentinels, result.File)
			}
			return err
		})
	}
}

func (r *recoveryIncident) loseHosts() {
	members := slices.DeleteFunc(r.shuffleOthers(), func(i *instance) bool { return !i.isMember() })
	if len(members) < 3 {
		return
	}
	lostCount := 2 + rand.IntN(min(len(members)-2, 2))
	lost, survivors := members[:lostCount], members[lostCount:]
	earlierRows := r.listSentinelRows(survivors)
	endLag := r.blockRoutes("both", 1, survivors[:1])
	for range rand.IntN(8) {
		r.resizeShard(lost[0])
		r.saveSentinels(1)
	}
	r.checkHistoryUnlessLost()
	requiredRows := r.listSentinelRows(survivors)

	// The lost hosts are only cut off. They keep their disks, and whatever quorums they have.
	var ids []core.NodeID
	endLag()
	endPartition := r.blockRoutes("both", 1, lost)
	for _, i := range lost {
		ids = append(ids, i.disk.node)
	}
	r.instances = r.selectInstances(func(i *instance) bool { return !slices.Contains(lost, i) })
	time.Sleep(drawFaultDuration())
	r.hasAbandonedRanges = false
	r.waitUntil("the forced recovery succeeds", func() error { return r.declareLost(ids) })
	if !r.hasAbandonedRanges { // A survivor deletes its rows once all voters have them, and those may all be lost.
		requiredRows = append(requiredRows, earlierRows...)
	}
	endPartition()
	for _, i := range lost {
		r.waitUntil("a node that was declared lost has exited", i.checkExited)
	}
	r.checkSentinelRows(requiredRows)
	for _, i := range lost {
		r.addInstance(choose(i.address, r.allocateName("address")), newDisk())
	}
}

// checkHistoryUnlessLost checks the history up to the first loss of the round, which the caller then causes.
func (s *simulation) checkHistoryUnlessLost() {
	if !s.mayHaveLostData {
		s.checkHistory()
	}
	s.mayHaveLostData = true
}

// resizeShard splits, merges or moves a random shard that observer knows of.
func (s *simulation) resizeShard(observer *instance) {
	descriptor := choose(observer.getNode().Router.Map().List(choose(shard.Namespace, shard.Namespace, shard.Index))...)
	s.callLeaders(descriptor.ID, func(ctx context.Context, n *node.Node, leader *multiraft.Leader) error {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		if drawBool(0.3) {
			return startMove(ctx, n, leader)
		}
		if key, _ := leader.FindMedianKey(0); key != "" && drawBool(0.6) {
			return leader.Split(ctx, key)
		}
		return leader.MergeLeft(ctx)
	})
}

func (i *instance) checkExited() error {
	if i.process != nil {
		return fmt.Errorf("%s still runs node %s", i.name, i.disk.node)
	}
	return nil
}

// listSentinelRows returns the rows that the replicas on holders have applied.
func (r *recoveryIncident) listSentinelRows(holders []*instance) (rows []sentinelRow) {
	paths, fingerprints := map[core.Path]bool{}, map[core.Fingerprint]bool{}
	var nodes []core.NodeID
	for _, i := range r.instances {
		nodes = append(nodes, i.disk.node)
	}
	readLinks := func(reader *fsm.Reader) {
		const maxLinkCount = 1000
		links, _ := namespace.ReadLinks(reader, "", maxLinkCount)
		for _, link := range links {
			paths[core.Path(link.Key).TrimStripe()] = true
		}
	}
	readEntries := func(reader *fsm.Reader) {
		for fingerprint := range index.ScanEntriesOnNodes(reader, nodes) {
			fingerprints[fingerprint] = true
		}
	}
	for _, i := range holders {
		_ = i.callNode(func(_ context.Context, n *node.Node) error { // A failed read only finds fewer rows.
			return errors.Join(n.Shards.ReadLocal(shard.Namespace, readLinks),
				n.Shards.ReadLocal(shard.Index, readEntries))
		})
	}
	for _, file := range r.sentinels {
		if paths[file.Path] {
			rows = append(rows, sentinelRow{shard.Namespace, &file})
		}
		if fingerprints[file.Fingerprint] {
			rows = append(rows, sentinelRow{shard.Index, &file})
		}
	}
	return rows
}

func (s *simulation) checkSentinelRows(rows []sentinelRow) {
	for _, row := range rows {
		s.waitUntil("the rows of the survivors are readable", func() error {
			err := s.callAnyNode(func(ctx context.Context, n *node.Node) (err error) {
				if row.kind == shard.Namespace {
					_, err = n.Volume.Stat(ctx, row.file.Path)
				} else {
					_, err = index.NewClient(n.Router).Lookup(ctx, row.file.Fingerprint)
				}
				return err
			})
			if errors.Is(err, core.ErrNotFound) || errors.Is(err, core.ErrContentMissing) {
				s.reportViolation("a forced recovery lost the %s row of %s, which a survivor had",
					row.kind, row.file.Path)
			}
			return err
		})
	}
}
