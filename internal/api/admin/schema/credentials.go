package schema

// DeriveRequest is the body of POST /v1/token/derive. The response is a Token.
type DeriveRequest struct {
	// TTL is a duration such as "90m".
	TTL string `json:"ttl"`
	// Allow has values of the form GRANTS:PREFIX, or GRANTS for all paths.
	Allow []string `json:"allow"`
	Name  string   `json:"name,omitempty"`
}

// ExchangeRequest is the body of POST /v1/token/exchange. The response is a Token.
type ExchangeRequest struct {
	JWT string `json:"jwt"`
	// Rule is required if the JWT matches several.
	Rule string `json:"rule,omitempty"`
	TTL  string `json:"ttl,omitempty"`
}

// OIDCRule is the body of POST /v1/oidc, and its response. The server chooses ID.
type OIDCRule struct {
	ID       string   `json:"id,omitempty"`
	Name     string   `json:"name"`
	Issuer   string   `json:"issuer"`
	Audience string   `json:"audience"`
	Claims   []string `json:"claims"`
	Allow    []string `json:"allow"`
	MaxTTL   string   `json:"max_ttl,omitempty"`
}

// OIDCRuleList is the response to GET /v1/oidc.
type OIDCRuleList struct {
	Rules []OIDCRule `json:"rules"`
}
