package fsm

import (
	"context"

	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// Describe returns the current descriptor of the shard that covers key. Success shows that the
// shard has a leader and a quorum.
func Describe(ctx context.Context, router *routing.Router, kind shard.Kind, key shard.Key) (shard.Descriptor, error) {
	descriptor, err := newDescribeQuery(kind).Call(ctx, router, Header{Key: key}, &codec.Empty{})
	if err == nil {
		router.Map().Update(descriptor)
	}
	return descriptor, err
}

func newDescribeQuery(kind shard.Kind) Query[codec.Empty, shard.Descriptor] {
	return NewQuery[codec.Empty, shard.Descriptor](kind, codeDescribe)
}
