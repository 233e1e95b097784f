package schema

// ImmutablePrefixList is the response to GET /v1/immutable.
type ImmutablePrefixList struct {
	// Prefixes start with the requested prefix, and cover exactly the immutable paths under it.
	Prefixes []string `json:"prefixes"`
}
