package tracing

import "github.com/wutong-build/dedupvol/internal/core"

// GetTokenID returns the ID that SetToken has recorded, or an empty string.
func (t *Trace) GetTokenID() string {
	if t == nil {
		return ""
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.summary.TokenID
}

// SetReadCheck records a function that reports whether the request's token may read everything under a prefix.
func (t *Trace) SetReadCheck(mayRead func(prefix core.Path) bool) {
	if t != nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.mayRead = mayRead
	}
}

// MayRead reports whether a message for the request may describe the files under prefix. It may if it has no token.
func (t *Trace) MayRead(prefix core.Path) bool {
	if t == nil {
		return true
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.mayRead == nil || t.mayRead(prefix)
}
