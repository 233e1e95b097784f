package volume

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/service/content"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/service/quota"
	"github.com/wutong-build/dedupvol/internal/service/watermark"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// entryCacheSize is small because each garbage collection walks the cache's linked list. With 128 << 10 entries, that
// was most of the marking on a full store. See journal/full-store.md.
const entryCacheSize = 16 << 10

// Config holds the dependencies of a Volume.
type Config struct {
	Router    *routing.Router
	Content   *content.Service
	Members   core.Membership
	Clock     core.WallClock
	Watermark *watermark.Tracker
	// IsReclaimSuspended returns true while a forced recovery may have lost entries.
	IsReclaimSuspended func() bool
	ListPolicies       func() core.Policies
	Quotas             *quota.Guard
	Logger             *slog.Logger
	// RelinkTree points target at the tree of source, or returns core.ErrContentMissing.
	RelinkTree func(ctx context.Context, target *Target, source *core.File) (SaveResult, error)
}

// Volume is one node's coordinator. It implements access.Volume, which specifies its methods.
type Volume struct {
	config    Config
	epochs    *core.EpochClock
	namespace namespace.Client
	index     *index.Client
	// newUploads predicts whether a large body without a lookup is new. If so, it is written while it
	// arrives. A duplicate is cheaper to discard in the page cache.
	newUploads streakPredictor
	// entries holds past answers of the index. A read verifies their replicas, and a link their epoch.
	entries *lru.Cache[core.Fingerprint, index.Entry]
	locks   contentLockTable
	// runningOfferCount counts the saves in stepOffer.
	runningOfferCount atomic.Int32
	// unlistedCount counts the Commits in progress for which their saves do not wait.
	unlistedCount atomic.Int64
	// readRecords lets concurrent reads of a path share one record.
	readRecords readRecordTable
	// The refusals of saves and of deletes have separate budgets, so that a flood of saves fails no delete.
	saveRefusals, shortDeleteRefusals, longDeleteRefusals refusalBudget
	// These queues hold the operations that wait for their next call.
	saves       *batching.Queue[lane, *save]
	resolutions pathQueue[resolution]
	unlinks     pathQueue[unlink]
}

// New returns a coordinator.
func New(config Config) *Volume {
	entries, _ := lru.New[core.Fingerprint, index.Entry](entryCacheSize) // fails only for a size below 1
	v := &Volume{
		config: config, epochs: config.Router.Endpoint().Epochs(), entries: entries,
		namespace: namespace.NewClient(config.Router), index: index.NewClient(config.Router),
	}
	config.Content.LookUpLocally = v.lookUpLocally
	v.saves = newJobQueue(v.performStep)
	v.resolutions = newPathQueue(config.Router.Map(), "resolve", v.sendResolutions)
	v.unlinks = newPathQueue(config.Router.Map(), "unlink", v.sendUnlinks)
	return v
}

// List returns one page of paths.
func (v *Volume) List(ctx context.Context, request core.ListRequest) (core.Listing, error) {
	if err := v.checkPeers(); err != nil {
		return core.Listing{}, err
	}
	return v.namespace.List(ctx, request)
}

// checkPeers fails on a node that has never known another. Its namespace is empty, either because nothing
// can be saved yet, or because its disk is an image from that time of a cluster that now has files.
func (v *Volume) checkPeers() error {
	if members, _ := v.config.Members.ListMembers(); len(members) < redundancy.MinReplicaCount {
		return fmt.Errorf("%w: the node knows no other member; start one, or check --join", core.ErrUnavailable)
	}
	return nil
}

func (v *Volume) validateTarget(target *Target) error {
	return cmp.Or(target.Attributes.ValidateSize(), target.Path.Validate(), v.validateIdempotency(target.Idempotency))
}

// validateIdempotency refuses early what the namespace might refuse after an upload.
func (v *Volume) validateIdempotency(idempotency Idempotency) error {
	if idempotency.Key == "" || idempotency.HasStoredExpiry {
		return nil
	}
	now, expires := core.NewTimestamp(v.config.Clock()), idempotency.Expires
	isValidAt := func(now core.Timestamp) bool { return now < expires && expires <= now.Add(MaxKeyLifetime) }
	// Either time may be wrong, and the namespace itself refuses a key whose result it has pruned.
	if likely := v.config.Router.EstimateTime(); !isValidAt(now) && (likely == 0 || !isValidAt(likely)) {
		return fmt.Errorf("%w: expiry %s is not within %s after the node's time %s",
			core.ErrKeyExpired, expires.Time(), MaxKeyLifetime, now.Time())
	}
	return nil
}

// buildHeader gives all attempts of an operation with an idempotency key the same command ID.
func (i Idempotency) buildHeader(operation string, path core.Path, epoch core.Epoch) fsm.Header {
	if i.Key == "" {
		return fsm.Header{Key: shard.Key(path), Epoch: epoch, ID: core.NewID[core.CommandID]()}
	}
	digest := sha256.Sum256([]byte(operation + ":" + i.Key))
	return fsm.Header{
		Key: shard.Key(path), Epoch: epoch, ID: core.CommandID(digest[:16]),
		Expires: i.Expires, AlternateExpires: i.AlternateExpires, MayBeRetry: i.Attempt != FirstAttempt,
	}
}
