package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	endpointsRoute = "/v1/endpoints"
	readyRoute     = "/-/ready"
	// quarantinePeriod is how long an endpoint is avoided after a failure.
	quarantinePeriod = 10 * time.Second
	probeTimeout     = time.Second
	// discoveryInterval is the age at which the discovered endpoints are fetched again.
	discoveryInterval = time.Minute
)

// discovery is the pending refresh of the discovered endpoints.
type discovery struct {
	zone string
	due  time.Time
}

type endpoint struct {
	url string
	// quarantineEnd is nil while the endpoint answers.
	quarantineEnd atomic.Pointer[time.Time]
	lastReady     atomic.Pointer[time.Time]
	// lastResponse is the time of the last response of any status.
	lastResponse atomic.Pointer[time.Time]
	// isStalled holds from the evidence that the endpoint leaves requests unanswered until it answers one.
	isStalled  atomic.Bool
	heartbeats atomic.Pointer[heartbeatSupport]
	probes     singleflight.Group
}

func parseEndpoints(urls []string) ([]*endpoint, error) {
	var endpoints []*endpoint
	for index, text := range urls {
		if text = strings.TrimSpace(text); text == "" {
			continue
		}
		if strings.Contains(text, "@") {
			return nil, fmt.Errorf("endpoint %d contains credentials; pass them as the token", index+1)
		}
		parsed, err := url.Parse(text)
		if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Host == "" ||
			strings.ContainsAny(text, "?#") {
			return nil, fmt.Errorf("endpoint %q is not of the form http://HOST:PORT or https://HOST:PORT", text)
		}
		endpoints = append(endpoints, &endpoint{url: strings.TrimRight(parsed.String(), "/")})
	}
	if len(endpoints) == 0 {
		return nil, errors.New("the list of endpoints is empty")
	}
	return endpoints, nil
}

func (e *endpoint) startQuarantine() { e.quarantineEnd.Store(new(time.Now().Add(quarantinePeriod))) }

func (e *endpoint) markStalled() {
	e.isStalled.Store(true)
	e.startQuarantine()
}

// admitRequest lets one trial request per quarantinePeriod through to a quarantined endpoint.
func (e *endpoint) admitRequest() bool {
	end := e.quarantineEnd.Load()
	return end == nil || time.Now().After(*end) && e.quarantineEnd.CompareAndSwap(end,
		new(time.Now().Add(quarantinePeriod)))
}

// selectEndpoint returns an endpoint with no pending attempt, or nil. It prefers the fewest earlier
// attempts, then no quarantine, then the first tier.
func (c *Client) selectEndpoint(attempts []*attempt) *endpoint {
	c.startDueDiscovery()
	var best *endpoint
	bestPenalty, rotation := 0, c.rotation.Add(1)
	for _, tier := range *c.tiers.Load() {
		for offset := range uint64(len(tier)) {
			candidate, penalty, isPending := tier[(rotation+offset)%uint64(len(tier))], 0, false
			for _, earlier := range attempts {
				if earlier.endpoint == candidate {
					penalty, isPending = penalty+2, isPending || earlier.isPending
				}
			}
			if isPending {
				continue
			}
			if !candidate.admitRequest() {
				penalty++
			}
			if penalty == 0 {
				return candidate
			}
			if best == nil || penalty < bestPenalty {
				best, bestPenalty = candidate, penalty
			}
		}
	}
	return best
}

// countEndpoints returns the number of seeds or of discovered nodes, whichever is greater.
func (c *Client) countEndpoints() int {
	return max(len(c.seeds), len(slices.Concat(*c.tiers.Load()...))-len(c.seeds))
}

// probeEndpoint reports whether target is ready. Concurrent callers share a probe and its result.
func (c *Client) probeEndpoint(target *endpoint) <-chan singleflight.Result {
	return target.probes.DoChan("ready", func() (any, error) {
		if last := target.lastReady.Load(); last != nil && time.Since(*last) < minHedgeDelay {
			return nil, nil
		}
		ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
		defer cancel()
		err := c.sendProbe(ctx, target).err
		if err == nil {
			target.lastReady.Store(new(time.Now()))
		}
		return nil, err
	})
}

func (c *Client) sendProbe(ctx context.Context, target *endpoint) *attempt {
	probe := &attempt{endpoint: target}
	probe.err = c.runAttempt(ctx, &request{method: http.MethodGet, route: readyRoute}, probe)
	return probe
}

// DiscoverEndpoints asks the cluster for its nodes. Later requests prefer those in zone, then the others in its site, then the
// other nodes, then Config.Endpoints. zone may also be SITE or SITE/ZONE. A client that is in use then refreshes the list every minute.
func (c *Client) DiscoverEndpoints(ctx context.Context, zone string) error {
	var reply struct {
		Endpoints []struct{ URL, Zone, Site string }
	}
	if err := c.exchangeJSON(ctx, &request{method: http.MethodGet, route: endpointsRoute}, &reply); err != nil {
		return fmt.Errorf("discover endpoints: %w", err)
	}
	isPlain := func(e *endpoint) bool { return strings.HasPrefix(e.url, "http:") }
	known := map[string]*endpoint{}
	for _, existing := range slices.Concat(*c.tiers.Load()...) {
		known[existing.url] = existing
	}
	isInZone, isInSite := map[string]bool{}, map[string]bool{}
	for _, node := range reply.Endpoints {
		isInZone[node.URL] = node.Zone == zone || node.Site != "" && (node.Site == zone || node.Site+"/"+node.Zone == zone)
		isInSite[node.Site] = isInSite[node.Site] || isInZone[node.URL] && node.Site != ""
	}
	var local, nearby, remote []*endpoint
	for _, node := range reply.Endpoints {
		parsed, err := parseEndpoints([]string{node.URL})
		if err != nil {
			return fmt.Errorf("discover endpoints: %w", err)
		}
		switch discovered := cmp.Or(known[parsed[0].url], parsed[0]); {
		case isPlain(discovered) && !slices.ContainsFunc(c.seeds, isPlain): // It would expose the token.
		case isInZone[node.URL]:
			local = append(local, discovered)
		case isInSite[node.Site]:
			nearby = append(nearby, discovered)
		default:
			remote = append(remote, discovered)
		}
	}
	c.tiers.Store(&[][]*endpoint{local, nearby, remote, c.seeds})
	c.affinity.Store(nil) // Its endpoint may be in another zone, or removed.
	c.nextDiscovery.Store(&discovery{zone: zone, due: time.Now().Add(discoveryInterval)})
	return nil
}

// startDueDiscovery refreshes the endpoints in the background. After a failure, the old ones remain.
func (c *Client) startDueDiscovery() {
	next := c.nextDiscovery.Load()
	if next == nil || time.Now().Before(next.due) ||
		!c.nextDiscovery.CompareAndSwap(next, &discovery{zone: next.zone, due: time.Now().Add(discoveryInterval)}) {
		return
	}
	go func() { _ = c.DiscoverEndpoints(context.Background(), next.zone) }() // Config.RetryTimeout bounds it.
}
