package index

import (
	"cmp"
	"context"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

//go:generate go tool msgp -file commit_encoding.go -o commit_encoding_gen.go -io=false -tests=false -unexported
//msgp:vartuple commitEncodingRequest commitEncodingResult

// commitEncodingRequest lists the fragments of an upload in an entry, which it creates if necessary.
type commitEncodingRequest struct {
	Size     int64
	Encoding core.Encoding
	MD5      core.MD5
}

type commitEncodingResult struct {
	// IsRefused means that the command has listed nothing.
	IsRefused bool
}

var commitEncodingCommand = fsm.NewCommand[commitEncodingRequest, commitEncodingResult](shard.Index, 21).
	RequireVersion(core.Version5)

// CommitEncoding lists all fragments of sealed, whose lowest epoch is epoch, or none. It adds no ref. After Listed, the
// entry exists whenever the namespace accepts a link with that epoch.
func (c *Client) CommitEncoding(ctx context.Context, sealed core.Content, epoch core.Epoch) CommitResult {
	calls := []fsm.Call[commitEncodingRequest, commitEncodingResult]{{
		Header:  fsm.Header{Key: EncodeKey(sealed.Fingerprint), ID: core.NewID[core.CommandID](), Epoch: epoch},
		Request: commitEncodingRequest{Size: sealed.Size, Encoding: *sealed.Encoding, MD5: sealed.MD5},
	}}
	commitEncodingCommand.CallBatch(ctx, c.router, calls)
	switch call := &calls[0]; {
	case !call.IsAnswered:
		return CommitResult{Err: call.Err}
	case call.Err != nil:
		return CommitResult{Outcome: BelowFloor}
	case call.Response.IsRefused:
		return CommitResult{Outcome: Refused}
	}
	return CommitResult{Outcome: Listed}
}

// applyCommitEncoding keeps an encoding that the entry already has, because acknowledged links depend on it. No link
// depends on the refused fragments: their save links only after this command.
func (l blobLister) applyCommitEncoding(
	tx *fsm.Transaction, key shard.Key, request *commitEncodingRequest,
) (commitEncodingResult, error) {
	fragments := request.Encoding.Fragments
	entry, exists := getEntry(&tx.Reader, key)
	if entry.Encoding != nil || len(omitRetiredNodes(&tx.Reader, fragments)) < len(fragments) {
		coverage.Mark("index refused the fragments of an upload")
		return commitEncodingResult{IsRefused: true}, nil
	}
	if !exists {
		entry = l.createEntry(tx, key, request.Size)
	}
	l.relistBlobs(tx, key, nil, fragments)
	entry.Encoding, entry.MD5 = new(request.Encoding), cmp.Or(entry.MD5, request.MD5)
	// The overhead of the stream must not lift the content into a wider code.
	entry.StoredSize = min(request.Encoding.StoredSize, request.Size)
	postponeReclaim(tx, key, &entry)
	setEntry(tx, key, &entry)
	if exists || slices.ContainsFunc(fragments, core.Location.IsPlaceholder) {
		requestRepair(tx, key, request.Encoding.ID)
	}
	return commitEncodingResult{}, nil
}
