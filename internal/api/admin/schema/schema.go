// Package schema declares the JSON bodies of the administration API. It has no dependencies, so that
// the client commands build without the server.
package schema

import (
	"time"
)

// Status is the response to GET /v1/status.
type Status struct {
	// Healthy means that Problems is empty.
	Healthy   bool   `json:"healthy"`
	ClusterID string `json:"cluster_id"`
	// ClusterVersion is the active version of the formats and the protocol.
	ClusterVersion int   `json:"cluster_version"`
	FileCount      int64 `json:"file_count"`
	ContentCount   int64 `json:"content_count"`
	LogicalBytes   int64 `json:"logical_bytes"`
	// TrashBytes is the logical size of the trash. It is absent without a trash, or if a shard does not answer.
	TrashBytes           int64 `json:"trash_bytes,omitempty"`
	DistinctBytes        int64 `json:"distinct_bytes"`
	PhysicalBytes        int64 `json:"physical_bytes"`
	CapacityBytes        int64 `json:"capacity_bytes"`
	FreeBytes            int64 `json:"free_bytes"`
	RepairQueuedCount    int64 `json:"repair_queued_count"`
	RepairCopiedBytes    int64 `json:"repair_copied_bytes"`
	ReclamationSuspended bool  `json:"reclamation_suspended"`
	Redundancy
	// RepairDeferredCount is the number of contents whose repair waits for the return of a host.
	RepairDeferredCount int64 `json:"repair_deferred_count"`
	// UncompressedBytes is what PhysicalBytes would be without compression.
	UncompressedBytes int64 `json:"uncompressed_bytes"`
	// CompressionQueuedCount is the number of blobs that await compression in the background.
	CompressionQueuedCount int64 `json:"compression_queued_count"`
	// ReclaimableBytes is the part of DistinctBytes that no path names anymore.
	ReclaimableBytes int64     `json:"reclaimable_bytes"`
	Problems         []Problem `json:"problems"`
	Nodes            []Node    `json:"nodes"`
	Shards           []Shard   `json:"shards"`
	// OversizedRuleCount is the number of rules whose files have been over a tenth above their size for a minute.
	OversizedRuleCount int64 `json:"oversized_rule_count,omitempty"`
	// InactiveRules has the retention rules that are paused, or await the end of an upgrade. They are no Problem.
	InactiveRules []Rule `json:"inactive_rules,omitempty"`
	// Load is absent until an upgrade from version 4 is finalized.
	Load *Load `json:"load,omitempty"`
	// Summary has the figures that `dedupvol status` and the status page display.
	Summary []Figure `json:"summary"`
}

// Problem says what is wrong and what the operator can do.
type Problem struct {
	Code    string `json:"code"`
	Message string `json:"message"`
	Action  string `json:"action"`
}

// Node describes one member.
type Node struct {
	ID      string `json:"id"`
	Host    string `json:"host"`
	Zone    string `json:"zone"`
	Site    string `json:"site,omitempty"`
	Address string `json:"address"`
	URL     string `json:"url"`
	// Version is that of the node's binary. It is empty if no report of the node is known.
	Version string `json:"version"`
	// SecretIDs identifies the cluster secrets that the node accepts, the newest first.
	SecretIDs []string `json:"secret_ids,omitempty"`
	// Liveness is "alive", "suspect" or "dead".
	Liveness string `json:"liveness"`
	// IsSlow means that the node leads no shard and gets no new data, because of a slow disk or network.
	IsSlow bool `json:"slow,omitempty"`
	// Role is "active", "draining" or, during its removal, "retiring".
	Role             string   `json:"role"`
	PhysicalBytes    int64    `json:"physical_bytes"`
	CapacityBytes    int64    `json:"capacity_bytes"`
	FreeBytes        int64    `json:"free_bytes"`
	BlobCount        int64    `json:"blob_count"`
	PendingBlobCount int64    `json:"pending_blob_count"`
	CorruptBlobCount int64    `json:"corrupt_blob_count"`
	ReplicaCount     int      `json:"replica_count"`
	LeaderCount      int      `json:"leader_count"`
	Disks            []Disk   `json:"disks,omitempty"`
	Load             NodeLoad `json:"load,omitzero"`
	// MaintenanceUntil is the end of an announced maintenance.
	MaintenanceUntil time.Time `json:"maintenance_until,omitzero"`
	// RepairDeferredUntil is when the repair of a dead node extends to the content that tolerates two failures.
	RepairDeferredUntil time.Time `json:"repair_deferred_until,omitzero"`
}

// Shard describes one shard. Its members are node IDs.
type Shard struct {
	ID   string `json:"id"`
	Kind string `json:"kind"`
	// Start is the first path of a namespace shard, or the first fingerprint of an index shard.
	Start    string    `json:"start"`
	Leader   string    `json:"leader"`
	Voters   []string  `json:"voters"`
	Learners []string  `json:"learners,omitempty"`
	RowCount int64     `json:"row_count"`
	Load     ShardLoad `json:"load,omitzero"`
}

// NodeList is the response to GET /v1/nodes.
type NodeList struct {
	Nodes []Node `json:"nodes"`
	// Removed lists the former members, if the query has removed=true.
	Removed []Node `json:"removed,omitempty"`
}

// Endpoint is a URL that clients can use.
type Endpoint struct {
	URL  string `json:"url"`
	Zone string `json:"zone"`
	Site string `json:"site,omitempty"`
}

// EndpointList is the response to GET /v1/endpoints.
type EndpointList struct {
	Endpoints []Endpoint `json:"endpoints"`
}

// RecoveryRequest is the body of POST /v1/recovery.
type RecoveryRequest struct {
	LostNodes []string `json:"lost_nodes"`
	// AbandonLostRanges gives an empty shard to each key range of which no surviving node has a copy.
	AbandonLostRanges bool `json:"abandon_lost_ranges,omitempty"`
}

// RecoveryResult is the response to POST /v1/recovery.
type RecoveryResult struct {
	// ForcedShardCount is the number of shards that had lost their quorum.
	ForcedShardCount int `json:"forced_shard_count"`
	// AbandonedRanges describes the key ranges that are now empty.
	AbandonedRanges []string `json:"abandoned_ranges,omitempty"`
}

// TokenRequest is the body of POST /v1/tokens.
type TokenRequest struct {
	Name     string   `json:"name"`
	Grants   []string `json:"grants"`
	Prefixes []string `json:"prefixes,omitempty"`
	// ExpiresIn is a duration such as "12h" or "30d", or empty for no expiry.
	ExpiresIn string `json:"expires_in,omitempty"`
}

// Token describes a token. Secret and Bearer appear only in the response that creates it.
type Token struct {
	ID     string   `json:"id"`
	Secret string   `json:"secret,omitempty"`
	Bearer string   `json:"token,omitempty"`
	Name   string   `json:"name"`
	Grants []string `json:"grants"`
	// Prefixes are those that the token can read, or all of them if it can read none. Empty means all paths.
	Prefixes []string `json:"prefixes"`
	// Allow has the grants of each prefix, as GRANTS:PREFIX.
	Allow []string `json:"allow"`
	// Parent is set for a derived token, and Created for any other.
	Parent  string    `json:"parent,omitempty"`
	Created time.Time `json:"created,omitzero"`
	Expires time.Time `json:"expires,omitzero"`
}

// TokenList is the response to GET /v1/tokens.
type TokenList struct {
	Tokens []Token `json:"tokens"`
}

// Rule is a retention rule. MaxAge and KeepReported are durations such as "12h" or "30d". A rule has MaxAge, MaxBytes or both.
type Rule struct {
	Prefix       string `json:"prefix"`
	MaxAge       string `json:"max_age,omitempty"`
	MaxBytes     int64  `json:"max_bytes,omitempty"`
	KeepReported string `json:"keep_reported,omitempty"`
	SinceRead    bool   `json:"since_read,omitempty"`
	KeepLast     int    `json:"keep_last,omitempty"`
	Untagged     bool   `json:"untagged,omitempty"`
	FilesOnly    bool   `json:"files_only,omitempty"`
	// LogicalBytes is the size of the files that count for MaxBytes, if it was requested and all their shards have answered.
	LogicalBytes *int64 `json:"logical_bytes,omitempty"`
	// Paused means that the rule deletes nothing until it is resumed.
	Paused bool `json:"paused,omitempty"`
	// AwaitsUpgrade means that upgraded nodes do not apply the rule until the upgrade is finalized.
	AwaitsUpgrade bool `json:"awaits_upgrade,omitempty"`
}

// RuleList is the response to GET /v1/retention.
type RuleList struct {
	Rules []Rule `json:"rules"`
}

// RulePreview is the response to GET /v1/retention/preview: what a rule would delete now.
type RulePreview struct {
	FileCount    int64    `json:"file_count"`
	LogicalBytes int64    `json:"logical_bytes"`
	Examples     []string `json:"examples"`

	TagCount   int64 `json:"tag_count"`
	ImageCount int64 `json:"image_count"`
	// ImageExamples holds tags as "NAME:TAG" and manifests as "NAME@DIGEST".
	ImageExamples []string `json:"image_examples,omitempty"`
}
