package rpc

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
)

// The waits after which a node suspects a peer or hedges a call are sized for one data center. In a cluster with sites, each
// node measures its round trip to the others, and those waits grow by it. See journal/site-locality.md.

const (
	siteSampleInterval = 5 * time.Second
	// The estimate is the minimum of siteSampleCount pings, so it excludes queueing and the setup of a connection.
	siteSampleCount     = 4
	minDistantRoundTrip = 4 * time.Millisecond
	// maxSiteRoundTrip is the timeout of a ping.
	maxSiteRoundTrip = 500 * time.Millisecond
)

// siteMeter holds the estimates. It is safe for concurrent use.
type siteMeter struct {
	roundTrips   atomic.Pointer[map[string]time.Duration]
	maxRoundTrip atomic.Int64
}

// GetSiteRoundTrip returns the round trip to the farthest site, which is zero in a cluster without sites.
func (m *siteMeter) GetSiteRoundTrip() time.Duration { return time.Duration(m.maxRoundTrip.Load()) }

// HasDistantSites reports whether a round trip to another site costs more than the work that would avoid it.
func (m *siteMeter) HasDistantSites() bool { return m.GetSiteRoundTrip() > minDistantRoundTrip }

// MeasureSites updates GetSiteRoundTrip until ctx ends. It sends nothing in a cluster without sites.
func (e *Endpoint) MeasureSites(ctx context.Context) {
	samples := map[string][]time.Duration{}
	for ctx.Err() == nil {
		members, changed := e.members.ListMembers()
		references := e.selectSiteReferences(members)
		maps.DeleteFunc(samples, func(site string, _ []time.Duration) bool { _, exists := references[site]; return !exists })
		e.sampleSites(ctx, references, samples)
		roundTrips, maxRoundTrip := map[string]time.Duration{}, time.Duration(0)
		for site, recent := range samples {
			roundTrips[site] = slices.Min(recent)
			maxRoundTrip = max(maxRoundTrip, roundTrips[site])
		}
		e.silence.roundTrips.Store(&roundTrips)
		e.silence.maxRoundTrip.Store(int64(maxRoundTrip))
		if len(references) > 0 {
			core.Sleep(ctx, siteSampleInterval)
			continue
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// selectSiteReferences returns the first healthy successor of the local node in each other site, or zero for a site without one.
func (e *Endpoint) selectSiteReferences(members []core.Member) map[string]core.NodeID {
	references := map[string]core.NodeID{}
	position := slices.IndexFunc(members, func(member core.Member) bool { return member.ID == e.self })
	if position < 0 || members[position].Site == "" {
		return references
	}
	for offset := range members {
		member := &members[(position+offset)%len(members)]
		if member.Site == members[position].Site || member.Role == core.Removed || references[member.Site] != 0 {
			continue
		}
		if references[member.Site] = 0; !e.IsImpaired(member.ID) {
			references[member.Site] = member.ID
		}
	}
	return references
}

// sampleSites adds a sample for each site whose reference answers, and all siteSampleCount for a new one.
func (e *Endpoint) sampleSites(ctx context.Context, references map[string]core.NodeID, samples map[string][]time.Duration) {
	sites := slices.Sorted(maps.Keys(references))
	updated := make([][]time.Duration, len(sites))
	var pings sync.WaitGroup
	for index, site := range sites {
		pings.Go(func() {
			recent := samples[site]
			for remainingCount := max(siteSampleCount-len(recent), 1); remainingCount > 0 && references[site] != 0; remainingCount-- {
				pingCtx, cancel := context.WithTimeout(ctx, maxSiteRoundTrip)
				start := time.Now()
				if _, err := pingMethod.Call(pingCtx, e, references[site], &codec.Empty{}); err == nil {
					recent = append(recent, time.Since(start))
				}
				cancel()
			}
			updated[index] = recent[max(len(recent)-siteSampleCount, 0):]
		})
	}
	pings.Wait()
	for index, site := range sites {
		if len(updated[index]) > 0 {
			samples[site] = updated[index]
		}
	}
}

// GetSite returns the site of node, which is empty in a cluster without sites.
func (e *Endpoint) GetSite(node core.NodeID) string {
	member, _ := e.members.GetMember(node)
	return member.Site
}

// IsInOtherSite reports whether a call to node leaves the local site.
func (e *Endpoint) IsInOtherSite(node core.NodeID) bool {
	site := e.GetSite(node)
	return site != "" && site != e.GetSite(e.self)
}

// CompareSites orders the local site first, and the others by their round trips.
func (e *Endpoint) CompareSites(a, b string) int {
	switch own := e.GetSite(e.self); {
	case a == b:
		return 0
	case a == own:
		return -1
	case b == own:
		return 1
	}
	roundTrips := *cmp.Or(e.silence.roundTrips.Load(), &map[string]time.Duration{})
	return cmp.Or(cmp.Compare(cmp.Or(roundTrips[a], maxSiteRoundTrip), cmp.Or(roundTrips[b], maxSiteRoundTrip)), cmp.Compare(a, b))
}
