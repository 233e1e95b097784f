package volume

import (
	"io"

	"github.com/wutong-build/dedupvol/internal/core"
)

// A batch is not atomic, and its files have no order among themselves. Each has its own precondition, idempotency
// key and outcome. Outcomes are in the order of the requests.

// SaveOutcome is the result of one save of a batch.
type SaveOutcome struct {
	SaveResult
	Err error
}

// BufferedPut saves bytes that are in memory.
type BufferedPut struct {
	Target
	// Fingerprint, if nonzero, is the declared hash. Other bytes fail with core.ErrHashMismatch.
	Fingerprint core.Fingerprint
	// Data is neither changed nor retained.
	Data []byte
}

// CopyRequest links the content of Source at another path.
type CopyRequest struct {
	Source core.Path
	// ChooseTarget runs again if Source changes meanwhile. Its error ends the copy.
	ChooseTarget func(core.File) (Target, error)
}

// StatOutcome is the result for one path of StatAll.
type StatOutcome struct {
	File core.File
	Err  error
}

// GetAllRequest reads whole files.
type GetAllRequest struct {
	Paths []core.Path
	// AcceptsZstd lets ReadOutcome.Data be the stored form of a file.
	AcceptsZstd bool
	// IsSkipped, if not nil, returns true for a file whose content the caller does not need.
	IsSkipped func(index int, file core.File) bool
}

// ReadOutcome is the result for one path of GetAll. It is valid until the next iteration.
type ReadOutcome struct {
	File core.File
	// Data holds the verified content of a small file. IsZstd means that it consists of one or more zstd frames,
	// which the node has decoded and verified.
	Data   []byte
	IsZstd bool
	// Body replaces Data for a large file. It yields the file's own bytes, as the reader of Get does.
	Body io.Reader
	Err  error
}
