package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/wutong-build/dedupvol/internal/api/wire"
)

const (
	// renewalsPerLifetime lets a lease survive the failure of several renewals.
	renewalsPerLifetime = 4
	minRenewalInterval  = 10 * time.Millisecond
	// leaseCloseTimeout is short, because a lease also expires.
	leaseCloseTimeout = 2 * time.Second
)

// lease keeps its base, and all that a save has staged. It renews itself until stopRenewal is called.
type lease struct {
	client  *Client
	request wire.LeaseRequest
	// base and rootData are empty if the lease has no base.
	base     File
	rootData []byte
	canLink  bool
	// background has the values of the context that has opened the lease.
	background  context.Context
	stopRenewal context.CancelFunc

	mutex sync.Mutex
	id    string
}

type leaseKey struct{}

func setLeaseHeader(ctx context.Context, header http.Header) {
	if id, _ := ctx.Value(leaseKey{}).(string); id != "" {
		header.Set(wire.LeaseHeader, id)
	}
}

func (c *Client) openLease(ctx context.Context, input wire.LeaseRequest) (*lease, error) {
	response, base, err := c.requestLease(ctx, input)
	if err != nil {
		return nil, err
	}
	l := &lease{
		client: c, request: input, base: base, rootData: response.Root, canLink: response.CanLink, id: response.Lease,
		background: context.WithoutCancel(ctx),
	}
	ctx, l.stopRenewal = context.WithCancel(l.background)
	lifetime := time.Duration(response.LifetimeMilliseconds) * time.Millisecond
	go l.renewPeriodically(ctx, max(lifetime/renewalsPerLifetime, minRenewalInterval))
	return l, nil
}

// requestLease may be repeated, because a surplus lease expires.
func (c *Client) requestLease(
	ctx context.Context, input wire.LeaseRequest,
) (response wire.LeaseResponse, base File, err error) {
	call := &request{method: http.MethodPost, route: wire.LeaseRoute, isStateless: true, checkReply: checkJSON}
	call.header = http.Header{"Content-Type": {"application/json"}}
	if err = checkUTF8(input.Base, input.Target); err != nil {
		return response, base, err
	}
	call.data, _ = json.Marshal(input) // never fails for this type
	reply, err := c.sendRequest(ctx, call)
	if err == nil {
		err = json.Unmarshal(reply.data, &response)
	}
	if err == nil && len(response.Root) > 0 {
		base, err = decodeDescription(reply.response.Header)
	}
	return response, base, err
}

// checkUTF8 refuses the paths that JSON would turn into others.
func checkUTF8(paths ...string) error {
	for _, path := range paths {
		if !utf8.ValidString(path) {
			return fmt.Errorf("path %q is not UTF-8", path)
		}
	}
	return nil
}

func (l *lease) renewPeriodically(ctx context.Context, interval time.Duration) {
	for sleep(ctx, interval) == nil {
		// The next request of the save or the read reports a lasting failure.
		_ = l.use(ctx, func(ctx context.Context) error { return l.sendCommand(ctx, http.MethodPut) })
	}
}

func (l *lease) sendCommand(ctx context.Context, method string) error {
	_, err := l.client.sendRequest(ctx, &request{method: method, route: wire.LeaseRoute, isStateless: true})
	return err
}

func (l *lease) getID() string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.id
}

// use calls send with a context whose requests name the lease. If the lease of a read has ended, as after a long pause,
// it opens another one and calls send again.
func (l *lease) use(ctx context.Context, send func(context.Context) error) error {
	for attemptCount := 1; ; attemptCount++ {
		id := l.getID()
		err := send(context.WithValue(ctx, leaseKey{}, id))
		if !errors.Is(err, errLeaseEnded) || l.request.Target != "" || attemptCount == maxTreeAttempts {
			return err
		}
		if err := l.replaceEnded(ctx, id); err != nil {
			return err
		}
	}
}

// replaceEnded returns ErrPrecondition if the path no longer names the base.
func (l *lease) replaceEnded(ctx context.Context, endedID string) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.id != endedID {
		return nil
	}
	response, base, err := l.client.requestLease(ctx, l.request)
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrNotTree) || err == nil && base.SHA256 != l.base.SHA256 {
		return fmt.Errorf("%w: the lease has ended, and the tree was overwritten or deleted", ErrPrecondition)
	}
	if err == nil {
		l.id = response.Lease
	}
	return err
}

func (l *lease) close() {
	l.stopRenewal()
	ctx, cancel := context.WithTimeout(context.WithValue(l.background, leaseKey{}, l.getID()), leaseCloseTimeout)
	defer cancel()
	_ = l.sendCommand(ctx, http.MethodDelete) // Otherwise it expires.
}
