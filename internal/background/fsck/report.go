package fsck

import (
	"fmt"

	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

//go:generate go tool msgp -file report.go -o codec_gen.go -io=false -tests=false -unexported
//msgp:vartuple Report Finding auditRequest keyList
//msgp:ignore Problem

// Problem is a kind of deviation from a converged cluster.
type Problem string

// Damage: the cluster has lost, or could lose, acknowledged data.
const (
	DanglingLinks    Problem = "dangling_links"    // a link whose ref the index lacks
	WrongRefCounts   Problem = "wrong_ref_counts"  // an entry whose count differs from its refs
	DivergedReplicas Problem = "diverged_replicas" // a shard whose replicas have different checksums
	LostEntries      Problem = "lost_entries"      // referenced content with too few reachable blobs
	UnderReplicated  Problem = "under_replicated"  // fewer blobs on distinct hosts than the scheme has
	MissingBlobs     Problem = "missing_blobs"     // a listed or cataloged blob that is not intact on disk
	CorruptBlobs     Problem = "corrupt_blobs"     // a blob that fails verification
	UnreachableNodes Problem = "unreachable_nodes" // a node that is not dead and could not be audited
)

// Unfinished work, which a healthy cluster completes unaided.
const (
	OrphanedRefs      Problem = "orphaned_refs"      // a ref that no link names
	OrphanedBlobs     Problem = "orphaned_blobs"     // a blob that no entry lists
	OrphanedFiles     Problem = "orphaned_files"     // a file that the blob catalog does not know
	SurplusReplicas   Problem = "surplus_replicas"   // an entry with more replicas than required
	MisplacedReplicas Problem = "misplaced_replicas" // an entry that depends on one zone, although another is usable
	MisplacedVoters   Problem = "misplaced_voters"   // a shard whose voters share a host, or a zone without need
	PendingRefs       Problem = "pending_refs"       // a ref of format 1 that is not resolved yet
	PendingBlobs      Problem = "pending_blobs"      // a blob that is not sealed or not resolved yet
	// a shard that did not answer, or whose voter on a reachable node gave no checksum
	UncomparedReplicas Problem = "uncompared_replicas"
	// a large blob that has yet to move to a disk, or off a draining one
	UnmovedBlobs      Problem = "unmoved_blobs"
	UncompressedBlobs Problem = "uncompressed_blobs" // a blob that awaits compression
	GarbageBytes      Problem = "garbage_bytes"      // a byte of a deleted small blob that is not erased yet
	OutboxRows        Problem = "outbox_rows"        // a queued acquisition, release or deletion
	AwaitingEncoding  Problem = "awaiting_encoding"  // an entry that does not have its final scheme
	AwaitingReclaims  Problem = "awaiting_reclaim"   // an entry without refs
)

const (
	maxExamples = 5
	// maxLossExamples applies to lost files, each of which the operator must save again or delete.
	maxLossExamples = 1000
)

// Report is the result of an audit. Under load it also shows the operations in progress.
type Report struct {
	// Converged means that Problems is empty.
	Converged bool `json:"converged"`
	// LinkCount includes the hidden links of the S3 and registry front ends.
	LinkCount     int64 `json:"link_count"`
	RefCount      int64 `json:"ref_count"`
	EntryCount    int64 `json:"entry_count"`
	BlobCount     int64 `json:"blob_count"`
	LogicalBytes  int64 `json:"logical_bytes"`
	DistinctBytes int64 `json:"distinct_bytes"`
	PhysicalBytes int64 `json:"physical_bytes"`
	// Problems is keyed by Problem.
	Problems map[string]Finding `json:"problems"`
}

// Finding counts the occurrences of one Problem and describes the first few.
type Finding struct {
	Count    int64    `json:"count"`
	Examples []string `json:"examples"`
}

type auditRequest struct{ VerifyBytes bool }

type keyList struct{ Keys []blob.Key }

// recordProblem adds count occurrences of problem, with one example.
func (r *Report) recordProblem(problem Problem, count int64, format string, args ...any) {
	if count > 0 {
		r.addFinding(string(problem), Finding{Count: count, Examples: []string{fmt.Sprintf(format, args...)}})
	}
}

func newReport() *Report { return &Report{Problems: map[string]Finding{}} }

func (r *Report) addReport(other *Report) {
	r.LinkCount += other.LinkCount
	r.RefCount += other.RefCount
	r.EntryCount += other.EntryCount
	r.BlobCount += other.BlobCount
	r.LogicalBytes += other.LogicalBytes
	r.DistinctBytes += other.DistinctBytes
	r.PhysicalBytes += other.PhysicalBytes
	for problem, finding := range other.Problems {
		r.addFinding(problem, finding)
	}
}

func (r *Report) addFinding(problem string, added Finding) {
	finding := r.Problems[problem]
	finding.Count += added.Count
	limit := maxExamples
	if Problem(problem) == LostEntries || Problem(problem) == DanglingLinks {
		limit = maxLossExamples
	}
	finding.Examples = append(finding.Examples,
		added.Examples[:min(len(added.Examples), limit-len(finding.Examples))]...)
	r.Problems[problem] = finding
}
