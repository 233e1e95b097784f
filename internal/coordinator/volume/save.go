package volume

import (
	"context"
	"errors"
	"fmt"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/content"
	"github.com/wutong-build/dedupvol/internal/service/index"
)

// maxAttempts bounds the repetitions of a step that was fenced or that lost a race.
const maxAttempts = 8

var (
	// ErrUnconfirmed asks for the bytes of content that the index lists. They restore its replicas.
	ErrUnconfirmed = fmt.Errorf("%w: no host confirms a replica", core.ErrContentMissing)

	errKeyReused = fmt.Errorf("%w: the idempotency key was already used for other content", core.ErrInvalid)
)

// step is the state of a save. A duplicate goes through stepLookUp, stepProbe and stepLink, and new
// content through stepLookUp, stepSeal and stepCommit. Either waits for one log write.
type step uint8

const (
	stepLookUp  step = iota // ask the cache or the index leader, and take the claim after a miss
	stepRefresh             // read the entry linearizably
	stepRenew               // get a current epoch to link with, by a log write
	stepProbe               // have hosts confirm enough blobs to survive the loss of one
	stepRepair              // have the index leader copy a replica
	stepLink                // link stored content
	stepSeal                // make the upload durable on two hosts
	stepCommit              // link the sealed blobs, and list them in the index
	stepCount

	// The remaining values end a save.
	linked
	notStored   // there is no entry, or every host lacks its replica
	unconfirmed // there is an entry, but no host confirms a replica
)

// byteSource says where a save gets the bytes if they are not stored.
type byteSource uint8

const (
	bytesUnavailable byteSource = iota // as in a copy
	bytesOnRequest                     // the client sends them after it is told of the miss
	bytesInBody                        // the request has a body that is not read yet
	bytesStaged                        // save.upload holds them
)

// save is the state machine that links content at a path. It removes nothing: whatever it leaves
// unlinked is reclaimed once the watermark has passed it, as after a crash of the coordinator.
type save struct {
	*Volume
	target *Target
	source byteSource
	// claim names the content, and says how to wait for another upload of it.
	claim index.Claim
	// size is the declared or measured size, or core.UnknownSize.
	size int64
	// upload and getMD5 belong to bytesStaged. getMD5 may be nil.
	upload *content.Upload
	getMD5 func() core.MD5

	next      step
	runCounts [stepCount]uint8
	// entry is the last answer of the index or, after stepSeal, the sealed blobs and their epoch.
	entry index.Entry
	// confirmed lists the blobs of entry that stepProbe has found present.
	confirmed []core.Location
	result    SaveResult
}

func (v *Volume) newSave(target *Target, source byteSource, claim index.Claim, size int64) *save {
	claim.IsSmall, claim.OperationKey = isSmallSize(size), target.Idempotency.Key
	return &save{Volume: v, target: target, source: source, claim: claim, size: size}
}

func isSmallSize(size int64) bool { return size != core.UnknownSize && size < index.ClaimProgressBytes }

// runSteps returns the value that has ended the save. After an error, s.next is the step that failed.
func (s *save) runSteps(ctx context.Context) (step, error) {
	for hasPriority := false; s.next < stepCount; {
		if !hasPriority && s.next != stepLookUp { // a lookup may wait for a large upload
			hasPriority = true
			defer s.config.Content.PrioritizeSave(s.upload)()
		}
		s.runCounts[s.next]++
		if s.runCounts[s.next] > maxAttempts {
			return 0, fmt.Errorf("%w: the save of %s was fenced or overtaken %d times",
				core.ErrUnavailable, s.claim.Fingerprint, maxAttempts)
		}
		next, err := s.runStep(ctx)
		if err != nil {
			return 0, err
		}
		s.next = next
	}
	return s.next, nil
}

func (s *save) runStep(ctx context.Context) (step, error) {
	switch s.next {
	case stepLookUp:
		return s.lookUpEntry(ctx)
	case stepRefresh:
		return s.acceptEntry(s.refreshEntry(ctx, s.claim.Fingerprint))
	case stepRenew:
		return s.renewEntry(ctx)
	case stepProbe:
		return s.confirmReplicas(ctx)
	case stepRepair:
		return s.awaitRepair(ctx)
	case stepLink:
		return s.linkStored(ctx)
	case stepSeal:
		return s.sealUpload(ctx)
	default:
		return s.linkSealed(ctx)
	}
}

// refuseUnknown reclassifies the failure of a command that changes no path, whatever became of it.
func refuseUnknown(err error) error {
	if errors.Is(err, core.ErrOutcomeUnknown) {
		return fmt.Errorf("%w: the index did not confirm the content (%s)", core.ErrUnavailable, err.Error())
	}
	return err
}
