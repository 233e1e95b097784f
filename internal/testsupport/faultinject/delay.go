package faultinject

import (
	"context"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

// maxDelayedMessages bounds the queue for one destination. Further messages are dropped.
const maxDelayedMessages = 1 << 16

type delayedMessage struct {
	send func()
	due  time.Time
}

func (t *faultyTransport) getDelay(address string) time.Duration {
	if settings := t.injector.settings.Load(); slices.Contains(settings.DelayedPeers, address) {
		return settings.PeerDelay
	}
	return 0
}

// delayFrame waits for the one-way delay to or from address, unless ctx ends first.
func (t *faultyTransport) delayFrame(ctx context.Context, address string) {
	if delay := t.getDelay(address); delay > 0 {
		core.Sleep(ctx, delay)
	}
}

// sendDelayed keeps the messages to address in order, also when the delay changes.
func (t *faultyTransport) sendDelayed(address string, send func()) {
	delay := t.getDelay(address)
	t.mu.Lock()
	queue := t.delayQueues[address]
	if queue == nil && delay > 0 {
		queue = make(chan delayedMessage, maxDelayedMessages)
		t.delayQueues[address] = queue
		go func() {
			for queued := range queue {
				time.Sleep(time.Until(queued.due))
				queued.send()
			}
		}()
	}
	t.mu.Unlock()
	if queue == nil {
		send()
		return
	}
	select {
	case queue <- delayedMessage{send, time.Now().Add(delay)}:
	default:
	}
}
