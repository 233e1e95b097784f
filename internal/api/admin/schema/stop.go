package schema

import (
	"time"
)

// Maintenance is the response to PUT and DELETE /v1/maintenance.
type Maintenance struct {
	// Nodes has the IDs of the selected nodes.
	Nodes []string `json:"nodes"`
	// Until is absent after a DELETE.
	Until time.Time `json:"until,omitzero"`
}

// StopCheck is the response to GET /v1/nodes/ok-to-stop.
type StopCheck struct {
	// IsOK means that UnavailableShards and UnreadableContent are empty.
	IsOK bool `json:"ok_to_stop"`
	// UnavailableShards has the IDs of the shards that would have no quorum.
	UnavailableShards []string `json:"unavailable_shards"`
	// UnreadableContent has the SHA-256 of some examples. Content is checked only if all shards keep their quorums.
	UnreadableContent []string `json:"unreadable_content"`
	// ImpairedHosts are the other hosts that the check cannot rely on.
	ImpairedHosts []ImpairedHost `json:"impaired_hosts"`
	// ReadEntryCount is the number of index entries that the check has read.
	ReadEntryCount int64 `json:"read_entry_count"`
}

// ImpairedHost names a host with a node whose State is "suspect", "dead", "stopping", "recovering" or "unverified".
type ImpairedHost struct {
	Host  string `json:"host"`
	State string `json:"state"`
}
