package simulation

import (
	"context"
	"log/slog"

	"github.com/wutong-build/dedupvol/internal/background/fsck"
)

// divergenceHandler reports a violation when a node logs that the replicas of a shard differ. No fault excuses that.
type divergenceHandler struct {
	slog.Handler
	simulation *simulation
}

func (h divergenceHandler) Enabled(ctx context.Context, level slog.Level) bool {
	return level >= slog.LevelError || h.Handler.Enabled(ctx, level)
}

func (h divergenceHandler) Handle(ctx context.Context, record slog.Record) error {
	if record.Message == fsck.DivergenceMessage {
		var attributes []slog.Attr
		record.Attrs(func(attribute slog.Attr) bool {
			attributes = append(attributes, attribute)
			return true
		})
		h.simulation.reportViolation("%s: %v", record.Message, attributes)
	}
	if !h.Handler.Enabled(ctx, record.Level) {
		return nil
	}
	return h.Handler.Handle(ctx, record)
}

func (h divergenceHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return divergenceHandler{h.Handler.WithAttrs(attributes), h.simulation}
}
