package routing

import (
	"context"

	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

type taskDescriptorKey struct{}

// WithTaskOrigin returns a context whose requests name the shard that getDescriptor describes as their origin.
func WithTaskOrigin(ctx context.Context, getDescriptor func() *shard.Descriptor) context.Context {
	return context.WithValue(ctx, taskDescriptorKey{}, getDescriptor)
}

// getTaskOrigin returns nil unless ctx comes from WithTaskOrigin.
func getTaskOrigin(ctx context.Context) *TaskOrigin {
	getDescriptor, isTask := ctx.Value(taskDescriptorKey{}).(func() *shard.Descriptor)
	if !isTask {
		return nil
	}
	descriptor := getDescriptor()
	return &TaskOrigin{Kind: descriptor.Kind, Start: descriptor.Start, Generation: descriptor.Generation}
}
