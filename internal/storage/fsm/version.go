package fsm

import (
	"fmt"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
)

// Version returns the cluster version of the command's entry. Another replica may have applied that entry with the
// release of that version, so the command must keep the effect that it had there.
func (t *Transaction) Version() core.ClusterVersion { return t.version }

// Version returns the highest version of any applied entry, and at least core.Version4.
func (r *Reader) Version() core.ClusterVersion { return max(r.state.Version, core.Version4) }

// deriveVersion reads an entry below core.Version5 as the release of core.Version4 does, which has no field for the
// version. current has logged the epoch of p.
func (p *Proposal) deriveVersion(current *State) core.ClusterVersion {
	switch {
	case p.Version >= core.Version5:
		return p.Version
	case current.LoggedEpoch == 0:
		return core.Version1
	case !p.IsSummed:
		return core.Version2
	case !p.IsOrdered:
		return core.Version3
	}
	return core.Version4
}

// logVersion records the version of an entry. The state of a shard at core.Version4 stays as that release wrote it.
func (s *State) logVersion(version core.ClusterVersion) {
	if version > max(s.Version, core.Version4) {
		s.Version = version
	}
}

func (m *Machine) checkSupport(proposed *Proposal) error {
	if proposed.Version > core.MaxVersion {
		return fmt.Errorf("the entry has cluster version %d, and this binary supports only %d",
			proposed.Version, core.MaxVersion)
	}
	for index := range proposed.Operations {
		command := &proposed.Operations[index]
		if isRangeCommand := command.Code >= CodeSplit && command.Code <= CodeForce; !isRangeCommand &&
			m.Handlers[command.Code].Apply == nil {
			return fmt.Errorf("the entry has %s command %d, which this binary lacks", m.Kind, command.Code)
		}
	}
	return nil
}

// RequireVersion returns a command whose calls fail with core.ErrVersionInactive until version is active.
func (c Command[Request, Response]) RequireVersion(version core.ClusterVersion) Command[Request, Response] {
	c.minVersion = version
	return c
}

// RequireVersion returns a query whose calls fail with core.ErrVersionInactive until version is active.
func (q Query[Request, Response]) RequireVersion(version core.ClusterVersion) Query[Request, Response] {
	q.minVersion = version
	return q
}

// checkVersion must precede the encoding of a request, which may have fields that the active version lacks.
func (c caller[Request, Response]) checkVersion(router *routing.Router) error {
	if active := router.Endpoint().Versions().GetActive(); active < c.minVersion {
		return active.Require(c.minVersion, fmt.Sprintf("%s operation %d", c.kind, c.code))
	}
	return nil
}
