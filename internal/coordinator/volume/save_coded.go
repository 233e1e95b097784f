package volume

import (
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/service/content"
	"github.com/wutong-build/dedupvol/internal/service/index"
)

// This file continues save.go for content that is coded in its upload. An entry has only one encoding, so the index lists
// the fragments before the link, and a save that has lost the race for that continues as a duplicate.

// acceptAnySeal is acceptSeal for replicas or fragments.
func (s *save) acceptAnySeal(sealed content.Sealed) step {
	next := s.acceptSeal(sealed)
	if sealed.Encoding == nil {
		return next
	}
	s.entry.Replicas, s.entry.Encoding = nil, sealed.Encoding
	evidence := s.link.Evidence
	evidence.IsSealed = false // The acquisition lists no blob.
	s.prepareLink(evidence)
	return stepCommitEncoding
}

func (s *save) acceptEncodingCommit(commit index.CommitResult) step {
	s.releaseLocks(commit.Outcome == index.Listed || commit.Outcome == index.Refused, refuseUnknown(commit.Err))
	switch commit.Outcome {
	case index.Listed:
		coverage.Mark("save listed its fragments")
		s.entries.Add(s.claim.Fingerprint, s.entry)
		return stepLink
	case index.Refused:
		s.upload.RequireReplicas()
		return stepRefresh
	case index.BelowFloor:
		return stepSeal
	}
	return s.fail(refuseUnknown(commit.Err))
}
