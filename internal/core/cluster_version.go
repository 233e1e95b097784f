package core

import (
	"context"
	"fmt"
	"sync/atomic"
)

//msgp:ignore VersionGate

// ClusterVersion numbers the disk format and the peer protocol together. See docs/internals/formats.md.
type ClusterVersion uint8

// The versions that this binary can run at.
const (
	Version4 ClusterVersion = 4
	Version5 ClusterVersion = 5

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
	active atomic.Uint32
	store  func(ClusterVersion) error
	// raiseLock is a channel, because store waits for the disk and a mutex would stall a simulated clock.
	raiseLock chan struct{}
	// activations has a channel for each version, which is closed once that version is active.
	activations [MaxVersion + 1]chan struct{}
}

// NewVersionGate returns a gate at version active. store, if not nil, makes a version durable before it is active.
func NewVersionGate(active ClusterVersion, store func(ClusterVersion) error) *VersionGate {
	gate := &VersionGate{store: store, raiseLock: make(chan struct{}, 1)}
	for version := range gate.activations {
		gate.activations[version] = make(chan struct{})
	}
	gate.activate(active)
	return gate
}

// GetActive returns the active version.
func (g *VersionGate) GetActive() ClusterVersion { return ClusterVersion(g.active.Load()) }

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

// Raise stores version and makes it active, unless IsActive(version).
func (g *VersionGate) Raise(version ClusterVersion) error {
	if g.IsActive(version) {
		return nil
	}
	if version > MaxVersion {
		return fmt.Errorf("%w: the cluster has version %d, and this binary supports only versions %d to %d",
			ErrUnavailable, version, MinVersion, MaxVersion)
	}
	g.raiseLock <- struct{}{}
	defer func() { <-g.raiseLock }()
	if g.IsActive(version) {
		return nil
	}
	if g.store != nil {
		if err := g.store(version); err != nil {
			return fmt.Errorf("store cluster version %d: %w", version, err)
		}
	}
	g.activate(version)
	return nil
}

func (g *VersionGate) activate(version ClusterVersion) {
	g.active.Store(uint32(version))
	for _, activation := range g.activations[:version+1] {
		if !IsClosed(activation) {
			close(activation)
		}
	}
}
