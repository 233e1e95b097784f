package tracing

// GetTokenID returns the ID that SetToken has recorded, or an empty string.
func (t *Trace) GetTokenID() string {
	if t == nil {
		return ""
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.summary.TokenID
}
