package health

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
)

const (
	sampleTimeout = 5 * time.Second
	// maxReferenceCount bounds the connections that the samples of a node need.
	maxReferenceCount = 4
	minReferenceCount = 2
)

var (
	// measureMethod has a peer probe its disk and its round trip to the given node.
	measureMethod = rpc.NewMethod[core.NodeID, latencies]("health.measure")
	pingMethod    = rpc.NewMethod[paddedPing, codec.Empty]("health.ping")

	// ping has the size of a typical file, so that low bandwidth lengthens its round trip.
	ping = &paddedPing{Padding: make([]byte, 16<<10)}
)

// sample holds simultaneous probes of the local node and of a peer.
type sample struct{ own, reference *latencies }

func (m *Monitor) registerHandlers() {
	measureMethod.Handle(m.config.Endpoint, m.measureLatencies)
	processorMethod.Handle(m.config.Endpoint, m.serveProcessorSample)
	pingMethod.Handle(m.config.Endpoint, func(context.Context, *paddedPing) (*codec.Empty, error) {
		return &codec.Empty{}, nil
	})
}

func (m *Monitor) measureLatencies(ctx context.Context, destination *core.NodeID) (*latencies, error) {
	start := time.Now()
	if _, err := pingMethod.Call(ctx, m.config.Endpoint, *destination, ping); err != nil {
		return nil, err
	}
	answeredAt := time.Now()
	err := m.config.SyncDisk()
	return &latencies{RoundTrip: answeredAt.Sub(start), Sync: time.Since(answeredAt)}, err
}

// selectReferences returns the result of listReferences without the silent nodes.
func (m *Monitor) selectReferences() (self core.Member, references []core.Member) {
	members, _ := m.config.Members.ListMembers()
	self, _ = m.config.Members.GetMember(m.config.Endpoint.Self())
	return self, slices.DeleteFunc(listReferences(self, members), func(member core.Member) bool {
		return m.config.Endpoint.Silence().IsSilent(member.ID)
	})
}

// takeSample returns false if the cluster has too few hosts, or a probe fails.
func (m *Monitor) takeSample(ctx context.Context) (taken sample, ok bool) {
	self, references := m.selectReferences()
	if len(references) < minReferenceCount {
		return taken, false
	}
	order := rand.Perm(len(references))
	peer, third := references[order[0]], references[order[1]]
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	var probes errgroup.Group
	probes.Go(func() (err error) {
		taken.own, err = m.measureLatencies(ctx, &peer.ID)
		return err
	})
	probes.Go(func() (err error) {
		taken.reference, err = measureMethod.Call(ctx, m.config.Endpoint, peer.ID, &third.ID)
		return err
	})
	if probes.Wait() != nil {
		return taken, false
	}
	if peer.Site != self.Site || !peer.SharesZone(&self) && third.SharesZone(&peer) {
		// A round trip within a zone is no reference for one between zones, and each pair of sites has its own.
		taken.reference.RoundTrip = taken.own.RoundTrip
	}
	return taken, true
}

// listReferences returns healthy members on distinct other hosts: the successors of self in ID order, those in
// its zone first, and then those in its site.
func listReferences(self core.Member, members []core.Member) (references []core.Member) {
	position := slices.IndexFunc(members, func(member core.Member) bool { return member.ID == self.ID })
	hosts := []string{self.Host}
	for distance := core.SameZone; distance <= core.OtherSite; distance++ {
		for offset := 1; offset <= len(members) && len(references) < maxReferenceCount; offset++ {
			member := &members[(position+offset)%len(members)]
			isHealthy := member.AcceptsReplicas() && !member.IsSlow
			if isHealthy && self.GetDistance(member) == distance && !slices.Contains(hosts, member.Host) {
				references, hosts = append(references, *member), append(hosts, member.Host)
			}
		}
	}
	return references
}
