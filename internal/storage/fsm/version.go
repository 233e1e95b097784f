package fsm

import (
	"context"
	"fmt"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
)

// Version returns, for a command, the cluster version that its leader stamped on it, and for a query that of the last
// applied command. It never falls along a log. An entry of an earlier release has core.Version4.
func (r *Reader) Version() core.ClusterVersion { return max(r.state.Version, core.Version4) }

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

// executeCalls sets the result of every call.
func (c caller[Request, Response]) executeCalls(ctx context.Context, router *routing.Router, calls []*routing.Call) {
	active := router.Endpoint().Versions().GetActive()
	if active >= c.minVersion {
		execute := router.ExecuteCalls
		if c.asksFollower {
			execute = router.ExecuteOnFollowers
		}
		execute(ctx, c.kind, calls)
		return
	}
	failure := core.NewFailure(active.Require(c.minVersion, fmt.Sprintf("%s operation %d", c.kind, c.code)))
	for _, call := range calls {
		call.Result = routing.Result{Failure: failure}
	}
}
