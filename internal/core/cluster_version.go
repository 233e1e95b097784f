package core

import (
	"context"
	"fmt"
	"sync/atomic"
)

//msgp:ignore VersionGate

// ClusterVersion numbers the disk format and the peer protocol together. See docs/internals/formats.md.
type ClusterVersion uint8

// This binary runs at MinVersion or MaxVersion. The earlier versions occur only in stored data.
const (
	Version1 ClusterVersion = iota + 1
	Version2
	Version3
	Version4
	Version5

	MinVersion = Version4
	MaxVersion = Version5
)

// ErrVersionInactive means that a request needs a later version than the active one. Its class is ErrInvalid.
var ErrVersionInactive = fmt.Errorf("%w: the upgrade is not finalized", ErrInvalid)

// Require returns ErrVersionInactive if v is below required. The message names feature.
func (v ClusterVersion) Require(required ClusterVersion, feature string) error {
	if v >= required {
		return nil
	}
	return fmt.Errorf("%w: cluster version %d is required for %s, and version %d is active; "+
		"upgrade every node, then run `dedupvol upgrade finalize`", ErrVersionInactive, required, feature, v)
}

// VersionGate holds a node's active version, which only rises. Nothing of a later version may be stored or sent.
// It is safe for concurrent use.
type VersionGate struct {
	active, prepared atomic.Uint32
	store            func(active, prepared ClusterVersion) error
	// raiseLock is a channel, because store waits for the disk and a mutex would stall a simulated clock.
	raiseLock chan struct{}
	// activations has a channel for each version, which is closed once that version is active.
	activations [MaxVersion + 1]chan struct{}
}

// NewVersionGate returns a gate at version active. store, if not nil, makes each change durable first.
func NewVersionGate(active ClusterVersion, store func(active, prepared ClusterVersion) error) *VersionGate {
	gate := &VersionGate{store: store, raiseLock: make(chan struct{}, 1)}
	for version := range gate.activations {
		gate.activations[version] = make(chan struct{})
	}
	gate.publish(active, active)
	return gate
}

// GetActive returns the active version.
func (g *VersionGate) GetActive() ClusterVersion { return ClusterVersion(g.active.Load()) }

// GetPrepared returns the lowest version that a binary must support to run this node. It is at least GetActive.
func (g *VersionGate) GetPrepared() ClusterVersion { return ClusterVersion(g.prepared.Load()) }

// IsActive reports whether the active version is version or a later one. A true result stays true.
func (g *VersionGate) IsActive(version ClusterVersion) bool { return g.GetActive() >= version }

// Require is ClusterVersion.Require for the active version.
func (g *VersionGate) Require(version ClusterVersion, feature string) error {
	return g.GetActive().Require(version, feature)
}

// WaitUntilActive returns nil once IsActive(version), or the error of ctx.
func (g *VersionGate) WaitUntilActive(ctx context.Context, version ClusterVersion) error {
	select {
	case <-g.activations[version]:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Prepare ends the possibility of a rollback to a binary that lacks version. It activates nothing.
func (g *VersionGate) Prepare(version ClusterVersion) error { return g.raiseVersions(0, version) }

// Raise makes version active, unless IsActive(version).
func (g *VersionGate) Raise(version ClusterVersion) error { return g.raiseVersions(version, version) }

func (g *VersionGate) raiseVersions(active, prepared ClusterVersion) error {
	isRaised := func() bool { return g.IsActive(active) && g.GetPrepared() >= prepared }
	if isRaised() {
		return nil
	}
	if prepared > MaxVersion {
		return fmt.Errorf("%w: this binary supports only cluster versions %d to %d, and not %d",
			ErrUnavailable, MinVersion, MaxVersion, prepared)
	}
	g.raiseLock <- struct{}{}
	defer func() { <-g.raiseLock }()
	if isRaised() {
		return nil
	}
	active, prepared = max(active, g.GetActive()), max(prepared, g.GetPrepared())
	if g.store != nil {
		if err := g.store(active, prepared); err != nil {
			return fmt.Errorf("store cluster version %d: %w", prepared, err)
		}
	}
	g.publish(active, prepared)
	return nil
}

func (g *VersionGate) publish(active, prepared ClusterVersion) {
	g.prepared.Store(uint32(prepared))
	g.active.Store(uint32(active))
	for _, activation := range g.activations[:active+1] {
		if !IsClosed(activation) {
			close(activation)
		}
	}
}
