package client

import (
	"sync"
	"time"
)

const (
	maxTokenCount = 8
	// A budget gains one token for fastAnswersPerToken fast answers, and one for each refill interval.
	fastAnswersPerToken = 8
	checkRefillInterval = time.Minute
	hedgeRefillInterval = 10 * time.Second
)

// budget limits the extra requests that a late answer causes. An overloaded cluster gives no fast answers, so
// its clients soon have no tokens.
type budget struct {
	refillInterval time.Duration

	mu         sync.Mutex
	tokenCount float64
	refilledAt time.Time
}

// newBudget grants one token, because thousands of clients may start at once.
func newBudget(refillInterval time.Duration) *budget {
	return &budget{refillInterval: refillInterval, tokenCount: 1, refilledAt: time.Now()}
}

func (b *budget) addTokens(count float64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.tokenCount = min(b.tokenCount+count, maxTokenCount)
}

// takeToken returns false if the budget is exhausted.
func (b *budget) takeToken() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.tokenCount = min(b.tokenCount+float64(time.Since(b.refilledAt))/float64(b.refillInterval), maxTokenCount)
	b.refilledAt = time.Now()
	if b.tokenCount < 1 {
		return false
	}
	b.tokenCount--
	return true
}
