package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"
)

// Token is a short-lived credential. ID and Secret are its S3 key pair and its registry user and password.
type Token struct {
	// Bearer is the value for Config.Token.
	Bearer string `json:"token"`
	ID     string `json:"id"`
	Secret string `json:"secret"`
	Name   string `json:"name"`
	// Allow has values of the form GRANTS:PREFIX, or GRANTS for all paths.
	Allow   []string  `json:"allow"`
	Expires time.Time `json:"expires"`
}

// DeriveToken returns a token that has only the grants of allow, such as "read,write:builds/7/". It expires after ttl
// or with the client's token, and is revoked with it. name labels it in logs, and may be empty.
func (c *Client) DeriveToken(ctx context.Context, name string, ttl time.Duration, allow ...string) (Token, error) {
	return c.requestToken(ctx, "/v1/token/derive", map[string]any{"name": name, "ttl": formatTTL(ttl), "allow": allow})
}

// ExchangeToken returns a token for the OIDC token jwt, and needs no Config.Token. rule may be empty if jwt matches
// only one. A zero ttl means the rule's maximum.
func (c *Client) ExchangeToken(ctx context.Context, jwt, rule string, ttl time.Duration) (Token, error) {
	return c.requestToken(ctx, "/v1/token/exchange", map[string]any{"jwt": jwt, "rule": rule, "ttl": formatTTL(ttl)})
}

func formatTTL(ttl time.Duration) string {
	if ttl == 0 {
		return ""
	}
	return fmt.Sprintf("%dms", ttl.Milliseconds())
}

func (c *Client) requestToken(ctx context.Context, route string, input map[string]any) (token Token, err error) {
	call := &request{method: http.MethodPost, route: route, isStateless: true}
	call.header = http.Header{"Content-Type": {"application/json"}}
	if call.data, err = json.Marshal(input); err == nil {
		err = c.exchangeJSON(ctx, call, &token)
	}
	return token, err
}
