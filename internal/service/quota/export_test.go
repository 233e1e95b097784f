package quota

import "context"

// PollWithoutChanges returns the collector's answer to a node that has saved nothing.
func (g *Guard) PollWithoutChanges(ctx context.Context) (bytesByPrefix map[string]int64) {
	return g.callCollector(ctx, &pollRequest{}).BytesByPrefix
}
