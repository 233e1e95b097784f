package wire

//go:generate go tool msgp -file trees.go -o trees_gen.go -tests=false -io=false
//msgp:vartuple TreeItem TreeSelection
//msgp:ignore TreeCounts LeaseRequest LeaseResponse MissingContent TreeMember

// The routes of directory trees. journal/tree-protocol.md describes the requests.
const (
	// TreesRoute is followed by a slash and the path of a tree.
	TreesRoute = "/v1/trees"
	// LeaseRoute opens a lease by POST, renews it by PUT, and closes it by DELETE.
	LeaseRoute = "/v1/tree-lease"
	// StageRoute takes a sequence of TreeItem, and returns MissingContent.
	StageRoute = LeaseRoute + "/stage"
	// UploadRoute takes one file of any size by PUT, with ChecksumHeader.
	UploadRoute = LeaseRoute + "/upload"
	// TreeReadRoute takes a sequence of TreeSelection, and returns their concatenated bytes as zstd frames.
	TreeReadRoute = LeaseRoute + "/read"
)

const (
	// LeaseHeader has a LeaseResponse.Lease.
	LeaseHeader = "X-Tree-Lease"
	// BaseHeader has the percent-encoded path of the base, in a save without a lease.
	BaseHeader = "X-Tree-Base"
	// TarContentType is that of a whole tree.
	TarContentType = "application/x-tar"

	// IsTreeCode refuses the read of a tree as a file, with status 409.
	IsTreeCode = "is_tree"
	// NotTreeCode refuses the read of a file as a tree, with status 409.
	NotTreeCode = "not_tree"
	// LeaseEndedCode has status 410. The save or the read must start again.
	LeaseEndedCode = "lease_ended"
)

// The limits of one request of StageRoute or TreeReadRoute. Its body may have the Content-Encoding zstd, and no file in it
// exceeds MaxPackedFileSize. A larger file must be the only one in its response.
const (
	// MaxTreeBodyBytes limits the body both before and after it is decoded.
	MaxTreeBodyBytes = 16 << 20
	// MaxTreeItems limits the items of a request, and the entries of all its selections.
	MaxTreeItems = 4096
	// MaxTreeReadBytes limits the decoded response, and MaxTreeReadFileSize one that has a single file.
	MaxTreeReadBytes    = 8 << 20
	MaxTreeReadFileSize = 16 << 20

	TreeItemFieldCount      = 6
	TreeSelectionFieldCount = 6
)

// The body of UploadRoute may have the Content-Encoding zstd, and then states the size of its content in SizeHeader.
const (
	// MaxUploadFrameSize limits the window of its frames.
	MaxUploadFrameSize = 1 << 20
	// MaxUploadRatio limits the content, beyond one frame, to that multiple of the bytes that were sent.
	MaxUploadRatio = 256
)

// TreeCounts is the field "tree" in the JSON of a path that names a tree. The "sha256" beside it is that of the root
// node, and the "size" sums the files and the targets of the symbolic links.
type TreeCounts struct {
	EntryCount int64 `json:"entry_count"`
	FileCount  int64 `json:"file_count"`
}

// LeaseRequest opens a lease: for a save if Target is set, and otherwise for a read of Base.
type LeaseRequest struct {
	// Base is the tree that the lease keeps readable. A save ignores one that is absent, a file, or forbidden.
	Base   string `json:"base,omitempty"`
	Target string `json:"target,omitempty"`
	// TotalSize is that of the tree to be saved.
	TotalSize int64 `json:"total_size,omitempty"`
}

// LeaseResponse answers a LeaseRequest. FileDescriptionHeader describes the base, if there is one.
type LeaseResponse struct {
	// Lease is opaque, and valid on every node, with the token that has opened it.
	Lease string `json:"lease"`
	// LifetimeMilliseconds is how long the lease lasts after it was opened or renewed.
	LifetimeMilliseconds int64 `json:"lifetime_ms"`
	// Root is the root node of the base, or empty.
	Root []byte `json:"root,omitempty"`
	// CanLink means that the save needs no proofs.
	CanLink bool `json:"can_link,omitempty"`
}

// TreeItem is a node, or else the reason for which a save may name a file: its Data, a Proof, its BasePath, or none of
// them with the link grant. A file needs no item if the lease holds it, or if the base has it at the same path. The
// lease holds each file of the request that no node of the request names.
type TreeItem struct {
	// Node is the encoding of a node. Each of its children precedes it, is held by the lease, or is in the base.
	Node []byte `msg:",zerocopy"`
	// SHA256 has 32 bytes.
	SHA256 []byte `msg:",zerocopy"`
	Size   int64
	Data   []byte `msg:",zerocopy"`
	// Proof is masked as for ProofHeader.
	Proof []byte `msg:",zerocopy"`
	// BasePath is a member of the base that has this content.
	BasePath string
}

// MissingContent lists hexadecimal SHA-256 values. It is the response of StageRoute, whose other items are staged, and
// may be part of the error "content_missing" of a tree's save.
type MissingContent struct {
	// Files need their bytes: the cluster lacks them, or the request has not shown that it may name them.
	Files []string `json:"missing_files,omitempty"`
	// Nodes must be sent again, with or after Files.
	Nodes []string `json:"missing_nodes,omitempty"`
}

// TreeSelection selects bytes of the base of a lease.
type TreeSelection struct {
	// A positive EntryCount selects the contents of the files among that many entries, from the one that FirstIndex
	// entries precede.
	FirstIndex, EntryCount int64
	// Otherwise it selects the encoding of the node of Level that has the entry at Path.
	Level int
	Path  string
	// A positive Length selects that many bytes of one file from Offset, followed by their SHA-256. The request must have
	// no other selection.
	Offset, Length int64
}

// TreeMember is one line in the listing of a tree.
type TreeMember struct {
	// Path is relative to the root directory, whose own is empty.
	Path string `json:"path"`
	// Type is "file", "directory" or "symlink".
	Type string `json:"type"`
	// Mode is octal, such as "0644". A symbolic link has none.
	Mode   string `json:"mode,omitempty"`
	Size   int64  `json:"size"`
	SHA256 string `json:"sha256,omitempty"`
	Target string `json:"target,omitempty"`
}
