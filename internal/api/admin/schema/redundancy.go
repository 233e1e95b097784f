package schema

// Redundancy is the part of Status that says which failures the cluster survives.
type Redundancy struct {
	// EncodingQueuedCount is the number of contents that do not have their final scheme, and of blobs that
	// have yet to move to a --disk.
	EncodingQueuedCount int64 `json:"encoding_queued_count"`
	// EncodingBacklogSeconds is how long ago the oldest content was saved that awaits a code or a third replica, in whole
	// epochs.
	EncodingBacklogSeconds int64 `json:"encoding_backlog_seconds"`
	// ToleratedHostFailures is the lowest number of further hosts that any content or shard can lose.
	// ConvergedToleratedHostFailures omits new content that awaits its final scheme, so it does not fall
	// under load. ExpectedToleratedHostFailures is what a cluster of this size promises for it.
	ToleratedHostFailures          int `json:"tolerated_host_failures"`
	ConvergedToleratedHostFailures int `json:"converged_tolerated_host_failures"`
	ExpectedToleratedHostFailures  int `json:"expected_tolerated_host_failures"`
	// ToleratedZoneFailures is 1 if all content and the quorums of all shards survive the loss of any zone now, and
	// otherwise 0. With several zones, ZoneAction then says what to do.
	ToleratedZoneFailures int    `json:"tolerated_zone_failures"`
	ZoneCount             int    `json:"zone_count"`
	ZoneAction            string `json:"zone_action,omitempty"`
	// The next three are the same for sites. SiteCount is zero if no node has one.
	ToleratedSiteFailures int    `json:"tolerated_site_failures"`
	SiteCount             int    `json:"site_count"`
	SiteAction            string `json:"site_action,omitempty"`
	// Scheme is the one that large content gets, such as "replicas(2)" or "rs(16,4)".
	Scheme                 string `json:"scheme"`
	SchemeLimitedByZones   bool   `json:"scheme_limited_by_zones"`
	SchemeSurvivesZoneLoss bool   `json:"scheme_survives_zone_loss"`
}

// Storage is the response to GET /v1/storage/{sha256}.
type Storage struct {
	Scheme string `json:"scheme"`
	// StoredSize is the size of one copy after compression. It is absent if no host has told it.
	StoredSize int64 `json:"stored_size,omitempty"`
	// Hosts has the host of each replica, and then of each fragment.
	Hosts []string `json:"hosts"`
}
