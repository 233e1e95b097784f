package repair

import (
	"context"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
)

// ReplaceFragment copies source, which holds the bytes of a listed fragment of stored on another node than
// the listed one, and lists the copy instead. The copy has a new blob ID, because the command queues the
// deletion of the old one, and that may reach the file of source if its disk moves back.
func (r *Repairer) ReplaceFragment(
	ctx context.Context, stored core.Content, fragmentIndex int, source core.Location,
) error {
	readable := stored
	readable.Encoding = new(*stored.Encoding)
	readable.Encoding.Fragments = slices.Clone(stored.Encoding.Fragments)
	readable.Encoding.Fragments[fragmentIndex] = source
	others := core.SubtractLocations(readable.Encoding.Fragments, []core.Location{source})
	plan := redundancy.Plan{Action: redundancy.Rebuild, Scheme: stored.Encoding.Scheme, Keep: others}
	replacement := &step{Repairer: r, stored: stored, probed: redundancy.PredictProbe(r.GetTopology(), readable), target: plan.Scheme}
	_, err := replacement.addFragments(ctx, plan)
	return err
}
