// Package fsck audits a running cluster. It follows every pointer of the protocol in both
// directions (link and ref, ref and entry, entry and blob), page by page, so its memory does not
// grow with the data. It also compares the checksums of each shard's replicas (replicas.go).
//
// A run only marks damaged blobs as corrupt, as a failed read does, records which replicas differ, and may request the
// repair of missing blobs. The nodes also audit the metadata by themselves (audits.go, replica_task.go).
package fsck

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wutong-build/dedupvol/internal/background/balance"
	"github.com/wutong-build/dedupvol/internal/background/maintenance"
	"github.com/wutong-build/dedupvol/internal/coordinator/trees"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/service/content/fragment"
	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/service/fence"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
)

// Config holds the dependencies of a Checker.
type Config struct {
	Router      *routing.Router
	DB          *pebble.DB
	Blobs       *blob.Store
	Members     core.Membership
	GetTopology func() *redundancy.Topology
	Fragments   *fragment.Client
	Control     *control.Service
	Trees       *trees.Coordinator
	Logger      *slog.Logger
}

// Checker runs audits, and answers those that other nodes run.
type Checker struct {
	config    Config
	namespace namespace.Client
	index     *index.Client
	group     *core.Group
	// finalizedAt is nil unless this process has seen the finalization of an upgrade.
	finalizedAt atomic.Pointer[time.Time]
}

var errShardUnavailable = fmt.Errorf("%w: a shard did not answer", core.ErrUnavailable)

// New returns a Checker and registers its handlers.
func New(config Config) *Checker {
	c := &Checker{
		config: config, namespace: namespace.NewClient(config.Router), index: index.NewClient(config.Router),
		group: core.NewGroup(),
	}
	auditMethod.Handle(config.Router.Endpoint(), core.GuardHandler(c.group, c.serveAudit))
	presenceMethod.Handle(config.Router.Endpoint(), core.GuardHandler(c.group, c.servePresence))
	c.watchFinalization()
	return c
}

// Close ends the audits of this node's disk. When it returns, the Checker no longer uses Config.Blobs.
func (c *Checker) Close() { c.group.Close() }

// Run audits the cluster. With verifyBytes, every node also rereads and hashes all its blobs. It
// fails if a shard is unavailable.
func (c *Checker) Run(ctx context.Context, verifyBytes bool) (*Report, error) {
	return c.runAudit(ctx, &audit{verifyBytes: verifyBytes})
}

// RunAndRepair is Run that also queues the repair of missing blobs. A test that polls it could not tell whether the
// cluster converges unaided.
func (c *Checker) RunAndRepair(ctx context.Context, verifyBytes bool) (*Report, error) {
	return c.runAudit(ctx, &audit{verifyBytes: verifyBytes, requestsRepairs: true})
}

func (c *Checker) runAudit(ctx context.Context, a *audit) (*Report, error) {
	a.Checker, a.report, a.lock = c, newReport(), semaphore.NewWeighted(1)
	a.isAsked, a.isReachable = map[core.NodeID]bool{}, map[core.NodeID]bool{}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	finishTreeChecks := c.startTreeChecks(ctx)
	checks := []func(context.Context) error{
		a.checkNodes, a.checkReplicas, a.checkLinks, a.checkRefs, a.checkEntries, a.checkBacklog,
		func(context.Context) error { return finishTreeChecks(a.report) },
	}
	for _, check := range checks {
		if err := check(ctx); err != nil {
			return nil, fmt.Errorf("fsck: %w", err)
		}
	}
	for _, descriptor := range balance.ListMisplacedShards(c.config.Members, c.config.Router.Map()) {
		a.report.recordProblem(MisplacedVoters, 1, "%s shard %s", descriptor.Kind, descriptor.ID)
	}
	a.report.Converged = len(a.report.Problems) == 0
	return a.report, nil
}

// audit is one run, or the check of one page of root.
type audit struct {
	*Checker
	root *audit
	// lock guards report, isAsked and isReachable during checkPages.
	lock        *semaphore.Weighted
	report      *Report
	verifyBytes bool
	// isAsked has the nodes that checkNodes has called, and isReachable those that answered.
	isAsked, isReachable map[core.NodeID]bool
	topology             *redundancy.Topology
	// isRestorable has those of the page's unreadable contents of which the nodes hold enough blobs.
	isRestorable map[core.Fingerprint]bool
	// incomplete has the contents of the page that lack a listed blob.
	incomplete      []core.Fingerprint
	requestsRepairs bool
	// search is nil until a tree has lost a member.
	search *trees.Search
}

func (a *audit) checkLinks(ctx context.Context) error {
	return checkPages(ctx, a, a.namespace.ScanLinks(ctx), (*audit).checkLinkPage)
}

func (a *audit) checkLinkPage(ctx context.Context, records []fsm.Record[core.File]) error {
	for _, record := range records {
		if !namespace.IsTrashed(record.Row) {
			a.report.LinkCount++
			a.report.LogicalBytes += record.Value.GetLogicalSize()
		}
	}
	dangling, err := maintenance.FindDanglingRefs(ctx, a.config.Router, maintenance.ListLinkedRefs(records))
	for _, ref := range dangling {
		a.report.recordProblem(DanglingLinks, 1, "path %q, SHA-256 %s", ref.Path.TrimStripe(), ref.Fingerprint)
	}
	return err
}

// selectRefs returns the refs that are, or are not, named by their links.
func (c *Checker) selectRefs(ctx context.Context, refs []index.Ref, selected fence.Outcome) ([]index.Ref, error) {
	outcomes := namespace.RefResolver.Inspect(ctx, c.config.Router, index.ListRefItems(refs))
	return selectByOutcome(refs, outcomes, selected)
}

func selectByOutcome[Value any](values []Value, outcomes []fence.Outcome, selected fence.Outcome) ([]Value, error) {
	if slices.Contains(outcomes, fence.Unknown) {
		return nil, errShardUnavailable
	}
	return fence.Select(values, outcomes, selected), nil
}

func (a *audit) checkBacklog(ctx context.Context) error {
	for refs, err := range a.index.ScanRefs(ctx, true) {
		if err != nil {
			return err
		}
		a.report.recordProblem(PendingRefs, int64(len(refs)), "path %q", refs[0].Path)
	}
	for acquisitions, err := range namespace.Acquisitions.ScanShards(ctx, a.config.Router) {
		if err != nil {
			return err
		}
		a.report.recordProblem(OutboxRows, int64(len(acquisitions)), "acquisition for path %q", core.Path(acquisitions[0].Key).TrimStripe())
	}
	for releases, err := range namespace.Releases.ScanShards(ctx, a.config.Router) {
		if err != nil {
			return err
		}
		a.report.recordProblem(OutboxRows, int64(len(releases)), "release for path %q", core.Path(releases[0].Key).TrimStripe())
	}
	for deletions, err := range index.Deletions.ScanShards(ctx, a.config.Router) {
		if err != nil {
			return err
		}
		for _, deletion := range deletions {
			// A dead node is outside the cluster until it returns, and then gets its deletions.
			if member, _ := a.config.Members.GetMember(deletion.Value); member.Liveness != core.Dead {
				a.report.recordProblem(OutboxRows, 1, "deletion of blob %x on node %s", deletion.ID, deletion.Value)
			}
		}
	}
	return nil
}
