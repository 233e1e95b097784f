package simulation

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

// linkFreshContents saves new small contents until ctx ends, and each by its hash as soon as it is acknowledged. Its
// acquisition is then still queued, and offers.patch delays the Commit on half of the nodes.
func (s *simulation) linkFreshContents(ctx context.Context) {
	for core.Sleep(ctx, rand.N(5*time.Second)) {
		sent := s.beginSave(core.Path(s.allocateName("build/new")), s.createContent(1+rand.IntN(blockSize-1)))
		if saved := s.sendSaveTo(context.Background(), choose(s.instances...), sent); saved.Size > 0 && s.isFindable(saved) {
			_ = s.linkContent(core.Path(s.allocateName("build/new")), saved) // The history has the outcome.
		}
	}
}
