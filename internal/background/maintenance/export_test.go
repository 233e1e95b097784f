package maintenance

import "github.com/wutong-build/dedupvol/internal/service/content"

func (s *Service) GetContentService() *content.Service { return s.config.Content }
