package volume

import (
	"github.com/wutong-build/dedupvol/internal/core/coverage"
)

// A Commit at an index leader in a distant site takes two round trips, and a link in its home site one. Such a save therefore
// waits only for its link, whose acquisition lists the blobs if the Commit fails. A removal of their nodes waits for that
// acquisition, and a reader that finds it queued sends the Commit itself. See journal/site-locality.md.

// detachCommits returns saves of their own for the Commits that the requests of saves need not wait for. They take over the
// locks and the third replicas.
func (v *Volume) detachCommits(saves []*save) (detached []*save) {
	if !v.config.Router.Endpoint().Silence().HasDistantSites() {
		return nil
	}
	background := &saveJob{job: job{ctx: v.config.Content.Group.Context()}}
	background.prioritize.Do(func() {})
	for _, s := range saves {
		if s.next != stepCommit || s.isMember {
			continue
		}
		coverage.Mark("save did not wait for its commit")
		background.running.Add(1)
		v.unlistedCount.Add(1)
		detached = append(detached, &save{
			Volume: v, job: background, next: stepCommit, isOnlyCommit: true,
			claim: s.claim, size: s.size, entry: s.entry, link: s.link, extra: s.extra, ownLocks: s.ownLocks,
		})
		s.next, s.isCommitDetached, s.hedgesCommit, s.extra, s.ownLocks = stepLink, true, false, nil, [contentLockKindCount]*contentLock{}
	}
	return detached
}
