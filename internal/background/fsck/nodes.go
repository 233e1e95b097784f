package fsck

import (
	"context"
	"maps"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/background/maintenance"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/fence"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

const (
	presenceTimeout = 10 * time.Second
	// pingInterval is how often a node is checked while it audits its disk, which may take hours.
	pingInterval = time.Second
)

var (
	auditMethod = rpc.NewMethod[auditRequest, Report]("fsck.audit")
	// presenceMethod returns those of the blobs that are intact.
	presenceMethod = rpc.NewMethod[keyList, keyList]("fsck.presence")
)

// checkNodes has every node that is not dead or removed audit its own disk, unless an earlier call has asked it.
func (a *audit) checkNodes(ctx context.Context) error {
	members, _ := a.config.Members.ListMembers()
	var mu sync.Mutex
	var reached []core.NodeID
	var audits sync.WaitGroup
	for _, member := range members {
		if member.Role == core.Removed || member.Liveness == core.Dead || a.isAsked[member.ID] {
			continue
		}
		a.isAsked[member.ID] = true
		audits.Go(func() {
			local, err := a.auditNode(ctx, member.ID)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				a.report.recordProblem(UnreachableNodes, 1, "node %s on host %q: %v", member.ID, member.Host, err)
				return
			}
			reached = append(reached, member.ID)
			a.report.addReport(local)
		})
	}
	audits.Wait()
	if len(reached) > 0 {
		a.isReachable = maps.Clone(a.isReachable) // The checks of pages still read the previous one.
	}
	for _, node := range reached {
		a.isReachable[node] = true
	}
	return ctx.Err()
}

func (a *audit) auditNode(ctx context.Context, node core.NodeID) (*Report, error) {
	ctx, cancel := context.WithCancel(ctx)
	var pings sync.WaitGroup
	defer pings.Wait()
	defer cancel()
	pings.Go(func() {
		defer cancel()
		for core.Sleep(ctx, pingInterval) {
			if _, err := a.callPresence(ctx, node, nil); err != nil {
				return
			}
		}
	})
	return auditMethod.Call(ctx, a.config.Router.Endpoint(), node, &auditRequest{VerifyBytes: a.verifyBytes})
}

func (a *audit) findIntactBlobs(
	ctx context.Context, keysByNode map[core.NodeID][]blob.Key,
) (map[core.BlobID]bool, error) {
	isIntact := map[core.BlobID]bool{}
	var mu sync.Mutex
	var calls errgroup.Group
	for node, keys := range keysByNode {
		if !a.isReachable[node] {
			continue
		}
		calls.Go(func() error {
			intact, err := a.callPresence(ctx, node, keys)
			if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			for _, key := range intact.Keys {
				isIntact[key.ID] = true
			}
			return nil
		})
	}
	return isIntact, calls.Wait()
}

func (c *Checker) callPresence(ctx context.Context, node core.NodeID, keys []blob.Key) (*keyList, error) {
	ctx, cancel := context.WithTimeout(ctx, presenceTimeout)
	defer cancel()
	return presenceMethod.Call(ctx, c.config.Router.Endpoint(), node, &keyList{Keys: keys})
}

func (c *Checker) servePresence(_ context.Context, asked *keyList) (*keyList, error) {
	intact := &keyList{}
	for _, key := range asked.Keys {
		if c.config.Blobs.CheckPresence(key) == nil {
			intact.Keys = append(intact.Keys, key)
		}
	}
	return intact, nil
}

func (c *Checker) serveAudit(ctx context.Context, request *auditRequest) (*Report, error) {
	ctx, cancel := c.group.BindContext(ctx)
	defer cancel()
	files, err := c.config.Blobs.Audit(ctx, request.VerifyBytes)
	if err != nil {
		return nil, err
	}
	report, self := newReport(), c.config.Router.Endpoint().Self()
	for problem, count := range map[Problem]int64{
		MissingBlobs: files.MissingBlobs, CorruptBlobs: files.CorruptBlobs, OrphanedFiles: files.OrphanedFiles,
	} {
		report.recordProblem(problem, count, "node %s: %s", self, strings.Join(files.Examples, "; "))
	}
	report.recordProblem(UnmovedBlobs, files.UnmovedBlobs, "node %s: %d blobs", self, files.UnmovedBlobs)
	report.recordProblem(GarbageBytes, files.UnerasedBytes, "node %s: %s", self, strings.Join(files.Examples, "; "))
	usage := c.config.Blobs.GetUsage()
	usage.GarbageBytes -= files.UnerasedBytes // includes them, unless they were compacted already
	report.recordProblem(PendingBlobs, usage.PendingCount+usage.UploadCount, "node %s: %d sealed, %d unsealed",
		self, usage.PendingCount, usage.UploadCount)
	report.recordProblem(UncompressedBlobs, usage.CountUncompressed(), "node %s: %d blobs",
		self, usage.CountUncompressed())
	report.recordProblem(GarbageBytes, usage.GarbageBytes, "node %s: %d bytes", self, usage.GarbageBytes)
	return report, maintenance.VisitBlobs(c.config.Blobs.Scan, func(infos []blob.Info) error {
		for _, info := range infos {
			report.BlobCount++
			report.PhysicalBytes += info.StoredSize
		}
		orphaned, err := selectByOutcome(infos,
			index.BlobResolver.Inspect(ctx, c.config.Router, maintenance.ListBlobItems(infos)), fence.Absent)
		for _, info := range orphaned {
			report.recordProblem(OrphanedBlobs, 1, "blob %s on node %s", info.Key.ID, self)
		}
		return err
	})
}
