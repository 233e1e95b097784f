package schema

import (
	"strconv"
	"time"
)

// Usage is the size of the files and images under a prefix. Images add no files.
type Usage struct {
	Prefix       string `json:"prefix"`
	FileCount    int64  `json:"file_count"`
	LogicalBytes int64  `json:"logical_bytes"`
	// TrashBytes is the logical size of the versions in the trash.
	TrashBytes int64 `json:"trash_bytes,omitempty"`
	// UploadBytes is the size of the parts and blobs that belong to no file or image yet. Children omit it.
	UploadBytes int64 `json:"upload_bytes,omitempty"`
	// QuotaBytes is the quota of exactly this prefix.
	QuotaBytes int64 `json:"quota_bytes,omitempty"`
	// InheritedQuotas are those of shorter prefixes, longest first. Only a UsageReport has them.
	InheritedQuotas []InheritedQuota `json:"inherited_quotas,omitempty"`
}

// InheritedQuota is a quota that a prefix shares with all other paths under Prefix.
type InheritedQuota struct {
	Prefix     string `json:"prefix"`
	QuotaBytes int64  `json:"quota_bytes"`
	// LogicalBytes is the usage of Prefix. It is absent if the token cannot read all of Prefix, or if one of its
	// shards does not answer.
	LogicalBytes *int64 `json:"logical_bytes,omitempty"`
}

// UsageReport is the response to GET /v1/usage. The totals cover all pages of Children.
type UsageReport struct {
	Usage
	Children []Usage `json:"children"`
	// Next is the parameter after of the following page, if there is one.
	Next string `json:"next,omitempty"`
}

// QuotaList is the response to GET /v1/quotas.
type QuotaList struct {
	Quotas []Usage `json:"quotas"`
}

// FormatState returns whether r deletes, for a listing.
func (r Rule) FormatState() string {
	switch {
	case r.Paused:
		return "paused"
	case r.AwaitsUpgrade:
		return "awaits upgrade"
	}
	return "active"
}

// GetActivatingCommand returns the command after which r deletes, if it is not active.
func (r Rule) GetActivatingCommand() string {
	if r.Paused {
		return "retention resume PREFIX"
	}
	return "upgrade finalize"
}

// ListOptions returns the flags of "retention set" that give r.
func (r Rule) ListOptions() (options []string) {
	if r.MaxBytes > 0 {
		options = append(options, "--max-size", formatExactSize(r.MaxBytes))
	}
	if r.KeepReported != "" {
		options = append(options, "--keep-reported", r.KeepReported)
	}
	if r.SinceRead {
		options = append(options, "--since-read")
	}
	if r.KeepLast > 0 {
		options = append(options, "--keep-last", strconv.Itoa(r.KeepLast))
	}
	if r.Untagged {
		options = append(options, "--untagged")
	}
	if r.FilesOnly {
		options = append(options, "--files-only")
	}
	return options
}

// formatExactSize returns byteCount in the largest binary unit that divides it.
func formatExactSize(byteCount int64) string {
	units := []string{"B", "KiB", "MiB", "GiB", "TiB", "PiB"}
	for byteCount%1024 == 0 && len(units) > 1 {
		byteCount, units = byteCount/1024, units[1:]
	}
	return strconv.FormatInt(byteCount, 10) + units[0]
}

// Protection describes a protected prefix. TrashAge is a duration such as "12h" or "30d".
type Protection struct {
	Prefix    string `json:"prefix"`
	Immutable bool   `json:"immutable"`
	TrashAge  string `json:"trash_age,omitempty"`
}

// ProtectionList is the response to GET /v1/protections.
type ProtectionList struct {
	Protections []Protection `json:"protections"`
}

// TrashEntry is a deleted or overwritten version of a file, a tag or a manifest.
type TrashEntry struct {
	// Path is "NAME:TAG" or "NAME@DIGEST" for an image, which has a Digest in place of SHA256.
	Path     string    `json:"path"`
	Version  string    `json:"version"`
	Size     int64     `json:"size"`
	SHA256   string    `json:"sha256,omitempty"`
	Digest   string    `json:"digest,omitempty"`
	Modified time.Time `json:"modified"`
	Deleted  time.Time `json:"deleted"`
	Expires  time.Time `json:"expires"`
	// Sequence is higher for a version of Path that was trashed later. Entries from disk format 2 have none.
	Sequence uint64 `json:"sequence,omitempty"`
}

// TrashList is the response to GET /v1/trash.
type TrashList struct {
	Entries []TrashEntry `json:"entries"`
	// Next is the parameter after of the following page, if there may be one.
	Next string `json:"next,omitempty"`
}

// PurgeResult is the response to DELETE /v1/trash.
type PurgeResult struct {
	PurgedCount int `json:"purged_count"`
}
