package schema

// Disk describes one `--disk` of a node.
type Disk struct {
	// ID is empty for a directory that has no usable disk.
	ID        string `json:"id"`
	Node      string `json:"node"`
	Host      string `json:"host"`
	Directory string `json:"directory"`
	// State is "online", "missing", "failed", "hung", "refused" or, if the node does not answer, "unknown".
	State  string `json:"state"`
	Reason string `json:"reason,omitempty"`
	// Role is "active" or "draining".
	Role          string `json:"role"`
	PhysicalBytes int64  `json:"physical_bytes"`
	CapacityBytes int64  `json:"capacity_bytes"`
	FreeBytes     int64  `json:"free_bytes"`
	BlobCount     int64  `json:"blob_count"`
	// FailureCount is how often the disk has failed or hung since it was mounted or the node started.
	FailureCount int64 `json:"failure_count"`
}

// DiskList is the response to GET /v1/disks.
type DiskList struct {
	Disks []Disk `json:"disks"`
	// Removed lists the former disks, if the query has removed=true.
	Removed []Disk `json:"removed,omitempty"`
}
