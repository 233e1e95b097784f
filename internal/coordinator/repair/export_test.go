package repair

import (
	"context"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/service/content"
)

func (r *Repairer) GetContentService() *content.Service { return r.config.Content }

func (r *Repairer) ExecutePlan(ctx context.Context, stored core.Content, plan redundancy.Plan) error {
	_, err := (&step{Repairer: r, stored: stored, probed: redundancy.PredictProbe(r.GetTopology(), stored), target: plan.Scheme}).executePlan(ctx, plan)
	return err
}
