package control

import (
	"context"
	"slices"
	"strings"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

//go:generate go tool msgp -file divergence.go -o divergence_gen.go -io=false -tests=false -unexported
//msgp:vartuple Divergence

const divergencePrefix = "divergence/"

// Divergence records that the replicas of a shard had different checksums. It names the shard's keys, because the
// difference follows those through splits and merges.
type Divergence struct {
	Kind  shard.Kind
	Start shard.Key
	End   shard.Key
	// Nodes have the replicas that differ from the majority or, without HasMajority, all that were compared.
	Nodes       []core.NodeID
	HasMajority bool
}

func (d *Divergence) isEqual(other *Divergence) bool {
	return d.Kind == other.Kind && d.Start == other.Start && d.End == other.End &&
		slices.Equal(d.Nodes, other.Nodes) && d.HasMajority == other.HasMajority
}

// ListDivergences returns the recorded divergences. The caller must not modify the slice.
func (m *Mirror) ListDivergences() []Divergence { return m.view.Load().divergences }

// ListShardDivergences returns those that start within descriptor.
func (m *Mirror) ListShardDivergences(descriptor *shard.Descriptor) []Divergence {
	return slices.DeleteFunc(slices.Clone(m.ListDivergences()), func(recorded Divergence) bool {
		return recorded.Kind != descriptor.Kind || !descriptor.Contains(recorded.Start)
	})
}

func hasDivergenceRecord(records []record) bool {
	return slices.ContainsFunc(records, func(r record) bool { return strings.HasPrefix(r.Name, divergencePrefix) })
}

// RecordComparison stores the result of a comparison of the replicas of descriptor, which found none to differ if
// nodes is empty. It replaces the divergences that start within descriptor, but keeps their keys beyond its end.
func (s *Service) RecordComparison(
	ctx context.Context, descriptor *shard.Descriptor, nodes []core.NodeID, hasMajority bool,
) error {
	found := &Divergence{
		Kind: descriptor.Kind, Start: descriptor.Start, End: descriptor.End, Nodes: nodes, HasMajority: hasMajority,
	}
	// The additions come first, so that a failure loses no report.
	var additions, removals []record
	needsRecord := len(nodes) > 0
	for _, previous := range s.mirror.ListShardDivergences(descriptor) {
		if previous.isEqual(found) {
			needsRecord = false
			continue
		}
		if previous.Start != found.Start || len(nodes) == 0 {
			removals = append(removals, record{Name: previous.formatName()})
		}
		if found.End != "" && (previous.End == "" || previous.End > found.End) {
			previous.Start = found.End
			additions = append(additions, record{Name: previous.formatName(), Divergence: &previous})
		}
	}
	if needsRecord {
		additions = append(additions, record{Name: found.formatName(), Divergence: found})
	}
	for _, updated := range slices.Concat(additions, removals) {
		if err := submitCommand(ctx, s, putCommand, &updated); err != nil {
			return err
		}
	}
	return nil
}

func (d *Divergence) formatName() string {
	return divergencePrefix + d.Kind.String() + "/" + string(d.Start)
}
