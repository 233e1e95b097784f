package simulation

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
)

// linkFreshContents saves new small contents until ctx ends, and each by its hash as soon as it is acknowledged. Its
// acquisition is then still queued, and offers.patch delays the Commit on half of the nodes.
func (s *simulation) linkFreshContents(ctx context.Context) {
	for core.Sleep(ctx, rand.N(5*time.Second)) {
		sent := s.beginSave(core.Path(s.allocateName("build/new")), s.createContent(1+rand.IntN(blockSize-1)))
		coordinator := choose(s.instances...)
		mayHaveDetachedCommit := coordinator.watchSiteDistance()
		saved := s.sendSaveTo(context.Background(), coordinator, sent)
		// A read sends the Commit for which a save between distant sites has not waited.
		statFile := func(ctx context.Context, n *node.Node) (core.File, error) { return n.Volume.Stat(ctx, saved.Path) }
		if saved.Size > 0 && (!mayHaveDetachedCommit() || s.runRead(saved.Path, statFile) == nil) {
			_ = s.linkContent(core.Path(s.allocateName("build/new")), saved) // The history has the outcome.
		}
	}
}
