package volume

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/content"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const locationCacheSize = 128 << 10

// Config holds the dependencies of a Volume.
type Config struct {
	Router  *shard.Router
	Content *content.Service
	Members core.Membership
	Clock   core.WallClock
}

// Volume is one node's coordinator. It implements api.Volume, which specifies its methods.
type Volume struct {
	config    Config
	epochs    *core.EpochClock
	namespace namespace.Client
	index     *index.Client
	// locations remembers where content was last seen. It saves lookups, and proves nothing.
	locations *lru.Cache[core.Fingerprint, core.Content]
}

// New returns a coordinator.
func New(config Config) *Volume {
	locations, _ := lru.New[core.Fingerprint, core.Content](locationCacheSize) // fails only for a size below 1
	return &Volume{
		config: config, epochs: config.Router.Endpoint().Epochs(), locations: locations,
		namespace: namespace.NewClient(config.Router), index: index.NewClient(config.Router),
	}
}

// Stat returns the file at path.
func (v *Volume) Stat(ctx context.Context, path core.Path) (core.File, error) {
	if err := path.Validate(); err != nil {
		return core.File{}, err
	}
	return v.namespace.Stat(ctx, path)
}

// List returns one page of paths.
func (v *Volume) List(ctx context.Context, request core.ListRequest) (core.Listing, error) {
	return v.namespace.List(ctx, request)
}

// Delete removes a path. The namespace releases its ref afterwards.
func (v *Volume) Delete(ctx context.Context, request DeleteRequest) error {
	if err := cmp.Or(request.Path.Validate(), v.validateIdempotency(request.Idempotency)); err != nil {
		return err
	}
	header := request.Idempotency.buildHeader("delete", request.Path, v.epochs.Now())
	return retryFenced(func() error {
		// A delete names no ref or blob, so each attempt may take the current epoch.
		header.Epoch = v.epochs.Now()
		return v.namespace.Unlink(ctx, header, request.Precondition)
	})
}

func (v *Volume) validateTarget(target *Target) error {
	size := len(target.Attributes.ContentType)
	for name, value := range target.Attributes.Metadata {
		size += len(name) + len(value)
	}
	if size > core.MaxAttributesSize {
		return fmt.Errorf("%w: content type and metadata have %d bytes, the limit is %d", core.ErrInvalid, size, core.MaxAttributesSize)
	}
	return cmp.Or(target.Path.Validate(), v.validateIdempotency(target.Idempotency))
}

// validateIdempotency refuses early what the namespace might refuse after an upload.
func (v *Volume) validateIdempotency(idempotency Idempotency) error {
	if idempotency.Key == "" {
		return nil
	}
	now, expires := v.config.Clock(), idempotency.Expires.Time()
	if lifetime := expires.Sub(now); lifetime <= 0 || lifetime > MaxKeyLifetime {
		return fmt.Errorf("%w: expiry %s is not within %s after the node's time %s", core.ErrKeyExpired, expires, MaxKeyLifetime, now.UTC())
	}
	return nil
}

// buildHeader gives all attempts of an operation with an idempotency key the same command ID.
func (i Idempotency) buildHeader(operation string, path core.Path, epoch core.Epoch) shard.Header {
	if i.Key == "" {
		return shard.Header{Key: shard.Key(path), Epoch: epoch, ID: core.NewID[core.CommandID]()}
	}
	digest := sha256.Sum256([]byte(operation + ":" + i.Key))
	return shard.Header{Key: shard.Key(path), Epoch: epoch, ID: core.CommandID(digest[:16]), Expires: i.Expires}
}
