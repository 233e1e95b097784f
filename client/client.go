// Package client is the Go client of dedupvol.
//
// A Client spreads requests over its endpoints. It retries a failed request, and hedges an
// unanswered one, on another endpoint; all attempts of a write share an idempotency key, so the
// write applies at most once. Saves declare their SHA-256, and whole-file reads verify it.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"time"
)

// Config describes a cluster and the credentials for it.
type Config struct {
	// Endpoints holds the URLs of one or more nodes, such as "https://store-1.example.com:7400".
	Endpoints []string
	// Token is the bearer token.
	Token string
	// TLS, if not nil, replaces the default TLS configuration.
	TLS *tls.Config
	// RetryTimeout ends an operation that has made no progress for this long. Zero means one
	// minute. A long transfer, and a wait for another upload of the same content, are progress.
	RetryTimeout time.Duration
}

// Client is safe for concurrent use.
type Client struct {
	transport     *http.Transport
	authorization []string
	// secret is the part of the token that masks proofs of possession.
	secret         string
	retryTimeout   time.Duration
	minOverlapSize int64
	seeds          []*endpoint
	// tiers holds the endpoints in groups of decreasing preference.
	tiers    atomic.Pointer[[][]*endpoint]
	rotation atomic.Uint64
	affinity atomic.Pointer[affinity]
	// activeCount is the number of requests in progress and of open streams.
	activeCount atomic.Int64
	// nextDiscovery is nil until DiscoverEndpoints has succeeded.
	nextDiscovery atomic.Pointer[discovery]
	// meanLatency is a moving average over small requests, in nanoseconds.
	meanLatency atomic.Int64
	// checkBudget limits the checks for a stall, and hedgeBudget the hedges without one.
	checkBudget, hedgeBudget *budget
	// clockOffset is the cluster's time minus the local time, in nanoseconds.
	clockOffset atomic.Int64
	// lacksLinkGrant records that the token needs a proof for a save by hash.
	lacksLinkGrant atomic.Bool
}

// New validates config. It opens no connection.
func New(config Config) (*Client, error) {
	seeds, err := parseEndpoints(config.Endpoints)
	if err != nil {
		return nil, err
	}
	tlsConfig := cmp.Or(config.TLS, &tls.Config{}).Clone()
	tlsConfig.NextProtos = []string{"http/1.1"} // A peer port then refuses the handshake.
	// Small first records would split a typical file into six writes.
	tlsConfig.DynamicRecordSizingDisabled = true
	_, secret, _ := strings.Cut(strings.TrimSpace(config.Token), ".")
	c := &Client{
		secret:         secret,
		authorization:  []string{"Bearer " + strings.TrimSpace(config.Token)},
		retryTimeout:   cmp.Or(config.RetryTimeout, time.Minute),
		minOverlapSize: defaultMinOverlapSize,
		seeds:          seeds,
		hedgeBudget:    newBudget(hedgeRefillInterval),
		checkBudget:    newBudget(checkRefillInterval),
		// HTTP/1.1 only: on HTTP/2, small saves would queue behind large ones in one connection.
		transport: &http.Transport{
			Proxy:                 http.ProxyFromEnvironment,
			DialContext:           dialEndpoint,
			TLSClientConfig:       tlsConfig,
			TLSHandshakeTimeout:   10 * time.Second,
			ExpectContinueTimeout: time.Hour, // The server delays "100 Continue" while it waits on a claim.
			IdleConnTimeout:       time.Minute,
			MaxIdleConnsPerHost:   4096,
			DisableCompression:    true,
			ReadBufferSize:        32 << 10, // A typical file and its headers take one system call.
			WriteBufferSize:       32 << 10,
		},
	}
	c.tiers.Store(&[][]*endpoint{seeds})
	c.rotation.Store(rand.Uint64()) // Short-lived clients must not all start at the first endpoint.
	return c, validateHeader(http.Header{"Authorization": c.authorization})
}

// Close closes idle connections.
func (c *Client) Close() { c.transport.CloseIdleConnections() }

// CallJSON sends input, unless nil, to a route such as "/v1/status", and decodes the response into
// output, unless nil. A request other than GET is repeated only if it definitely had no effect.
func (c *Client) CallJSON(ctx context.Context, method, route string, input, output any) (err error) {
	call := &request{method: method, route: route, header: http.Header{}, isLong: true}
	call.isScan, call.mayWait = findUnboundedRoute(method, route)
	if input != nil {
		call.header.Set("Content-Type", "application/json")
		if call.data, err = json.Marshal(input); err != nil {
			return err
		}
	}
	if !call.isRepeatable() && c.countEndpoints() > 1 {
		// The request cannot be hedged, so a hedged one first finds an endpoint that does not hang.
		answered, err := c.sendRequest(ctx, &request{method: http.MethodGet, route: endpointsRoute})
		if answered == nil {
			return err
		}
		call.firstEndpoint = answered.endpoint
	}
	return c.exchangeJSON(ctx, call, output)
}

// findUnboundedRoute reports whether the duration of a route grows with the stored data, and whether it is a scan.
func findUnboundedRoute(method, route string) (isScan, isUnbounded bool) {
	switch path, _, _ := strings.Cut(route, "?"); method + " " + path {
	case "GET /v1/fsck", "POST /v1/recovery", "POST /v1/reclamation/resume",
		"DELETE /v1/trash", "GET /v1/debug/pprof/profile", "GET /v1/debug/pprof/trace":
		return true, true
	case "GET /v1/find", "GET /v1/images", "GET /v1/nodes/ok-to-stop", "GET /v1/retention/preview":
		return false, true
	}
	return false, false
}

func (c *Client) exchangeJSON(ctx context.Context, call *request, output any) error {
	isWrite := call.method != http.MethodGet && !call.isStateless
	if isWrite && output != nil {
		call.checkReply = checkJSON
	}
	reply, err := c.sendRequest(ctx, call)
	if err != nil || output == nil {
		return err
	}
	if err = json.Unmarshal(reply.data, output); err != nil && isWrite {
		return markOutcomeUnknown(err)
	}
	return err
}

// checkJSON detects a response that a proxy has truncated.
func checkJSON(data []byte) error {
	if !json.Valid(data) {
		return fmt.Errorf("the response of %d bytes is not valid JSON", len(data))
	}
	return nil
}
