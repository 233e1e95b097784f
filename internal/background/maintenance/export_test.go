package maintenance

import (
	"context"

	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

import "github.com/wutong-build/dedupvol/internal/service/content"

func (s *Service) GetContentService() *content.Service { return s.config.Content }

// SelectBelowWatermark is selectBelowWatermark.
func (s *Service) SelectBelowWatermark(ctx context.Context, unlisted []blob.Info) ([]blob.Info, error) {
	return s.selectBelowWatermark(ctx, unlisted)
}
