package disk

import (
	"cmp"
	"errors"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
)

// ListStatuses describes each disk that is not removed, and each directory that is unusable for another
// reason, in the order of their directories. It does no I/O.
func (s *Set) ListStatuses() (statuses []Status) {
	s.mu.Lock()
	defer s.mu.Unlock()
	isDescribed := map[*slot]bool{}
	for _, known := range s.registry.Records {
		if known.Role == core.Removed {
			continue
		}
		status := Status{Directory: known.Directory, State: Missing}
		switch last := s.findSlot(known.Directory); {
		case last == nil:
			status.Reason = "no --disk names " + known.Directory
		case last.labelID != known.ID && last.labelID != 0:
			status.Reason = known.Directory + " now holds disk " + last.labelID.String()
		default:
			status, isDescribed[last] = last.getStatus(), true
		}
		status.ID, status.Role = known.ID, known.Role
		statuses = append(statuses, status)
	}
	for _, watched := range s.slots {
		if !isDescribed[watched] && watched.isUnusable() {
			statuses = append(statuses, watched.getStatus())
		}
	}
	slices.SortStableFunc(statuses, func(a, b Status) int { return cmp.Compare(a.Directory, b.Directory) })
	return statuses
}

// getCause returns nil while the slot has a disk online.
func (s *slot) getCause() *offlineError {
	if s.disk == nil {
		return s.offline
	}
	if err := s.disk.Err(); err != nil {
		return toOfflineError(err)
	}
	return nil
}

func (s *slot) getStatus() Status {
	status := Status{Directory: s.directory, FailureCount: s.failureCount}
	if cause := s.getCause(); cause != nil {
		status.State, status.Reason = cause.state, cause.reason
	}
	return status
}

// isUnusable reports whether the slot lacks a disk against the operator's intention.
func (s *slot) isUnusable() bool {
	cause := s.getCause()
	isStarting := s.attempted.Err() == nil
	return cause != nil && !isStarting && !errors.Is(cause, errRemoved) && (cause.state == Refused || !s.isVacated)
}

// ListRemovedStatuses describes the disks that were removed.
func (s *Set) ListRemovedStatuses() (statuses []Status) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, known := range s.registry.Records {
		if known.Role == core.Removed {
			status := Status{ID: known.ID, Directory: known.Directory, State: Missing, Role: core.Removed}
			statuses = append(statuses, status)
		}
	}
	return statuses
}
