// Package refsum finds the refs on which the namespace and the index may disagree, with sequential reads only.
//
// Each command that adds or removes a link or a ref records that in the sum of its kind of shard. While the two sums
// agree, no row has to be read.
//
// Otherwise the rows are compared. No key range of one side matches a key range of the other. Both therefore
// send a hash of each ref, and the caller sums them in buckets. A second pass selects the refs of the buckets whose
// sums differ. These are only candidates: most share a bucket with a save or a delete that ran during the first pass.
package refsum

import (
	"bytes"
	"context"
	"errors"
	"iter"

	"github.com/cespare/xxhash/v2"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

//go:generate go tool msgp -file . -o codec_gen.go -io=false -tests=false -unexported
//msgp:vartuple Ref Position request response
//msgp:ignore Scanner Sums Source

const (
	// A page ends after maxPageRows rows, or after maxPageRefs selected ones.
	maxPageRows = 32 << 10
	maxPageRefs = 256
	// A full shard has about 128 refs for each bucket, until the cluster reaches maxBucketCount.
	bucketsPerShard = 8 << 10
	maxBucketCount  = 1 << 20
	// deliveryEpochs exceeds the age of the epoch with which nearly every acquisition and release reaches the index.
	deliveryEpochs = 8
)

// Ref has the fields of index.Ref. A link has no Epoch.
type Ref struct {
	Fingerprint core.Fingerprint
	ID          core.RefID
	Path        core.Path
	Epoch       core.Epoch
	IsSubtree   bool
}

func (r Ref) computeHash() uint64 {
	var digest xxhash.Digest
	digest.Reset()
	_, _ = digest.Write(r.Fingerprint[:]) // A Digest never fails.
	_, _ = digest.Write(r.ID[:])
	_, _ = digest.WriteString(string(r.Path))
	if r.IsSubtree {
		_, _ = digest.Write([]byte{0}) // No path contains that byte.
	}
	return digest.Sum64()
}

// RecordInsertion adds r to the sum of the shard's kind. The other kind must use the same Epoch.
func (r Ref) RecordInsertion(tx *fsm.Transaction) { tx.AddToSum(r.Epoch, r.computeHash()) }

// RecordRemoval undoes RecordInsertion. Here Epoch dates the removal.
func (r Ref) RecordRemoval(tx *fsm.Transaction) { tx.AddToSum(r.Epoch, -r.computeHash()) }

// MeasureImbalance returns the sum of the links less that of the refs, with one call for each shard. A link or a ref
// without its counterpart changes the result, as does an outbox row that is older than deliveryEpochs. It is zero
// unless an upgrade or a forced recovery has offset it.
func MeasureImbalance(ctx context.Context, router *routing.Router) (uint64, error) {
	epoch := max(router.Endpoint().Epochs().Now(), deliveryEpochs) - deliveryEpochs
	linkSum, linkErr := fsm.CollectSum(ctx, router, shard.Namespace, epoch)
	refSum, refErr := fsm.CollectSum(ctx, router, shard.Index, epoch)
	return linkSum - refSum, errors.Join(linkErr, refErr)
}

// Position is a point at which a scan can continue. Several refs can have the same one.
type Position struct {
	Key shard.Key
	ID  core.RefID
}

// Source yields the refs of a shard from first onward, in the order of their positions.
type Source func(reader *fsm.Reader, first Position) iter.Seq2[Position, Ref]

// MergeSources returns the Source of the refs of both. It is fastest if sparse has fewer of them.
func MergeSources(dense, sparse Source) Source {
	return func(reader *fsm.Reader, first Position) iter.Seq2[Position, Ref] {
		return func(yield func(Position, Ref) bool) {
			pullNext, stop := iter.Pull2(sparse(reader, first))
			defer stop()
			next, nextRef, hasNext := pullNext()
			for position, ref := range dense(reader, first) {
				for ; hasNext && next.isBefore(position); next, nextRef, hasNext = pullNext() {
					if !yield(next, nextRef) {
						return
					}
				}
				if !yield(position, ref) {
					return
				}
			}
			for hasNext && yield(next, nextRef) {
				next, nextRef, hasNext = pullNext()
			}
		}
	}
}

func (p Position) isBefore(other Position) bool {
	return p.Key < other.Key || p.Key == other.Key && bytes.Compare(p.ID[:], other.ID[:]) < 0
}

// Selection has one bit for each bucket.
type Selection []byte

func (s Selection) contains(hash uint64) bool {
	bucket := hash % uint64(8*len(s))
	return s[bucket/8]&(1<<(bucket%8)) != 0
}

// request asks for the refs of Selection or, if that is empty, for the hashes of all.
type request struct {
	FirstID   core.RefID
	Selection Selection
}

type response struct {
	Hashes []uint64
	Refs   []Ref
	// Next has the empty key after the last shard.
	Next Position
}

// Sums holds the sum of the hashes in each bucket.
type Sums []uint64

// CountBuckets returns a length for Sums that suits the size of the cluster.
func CountBuckets(shards *routing.Map) int {
	return min(max(shards.EstimateCount(shard.Namespace), 1)*bucketsPerShard, maxBucketCount)
}

// SelectDifferences returns the buckets in which s and other differ, or nil if there is none.
func (s Sums) SelectDifferences(other Sums) (selection Selection) {
	for bucket := range s {
		if s[bucket] == other[bucket] {
			continue
		}
		if selection == nil {
			selection = make(Selection, len(s)/8)
		}
		selection[bucket/8] |= 1 << (bucket % 8)
	}
	return selection
}

// Scanner reads the refs that one kind of shard knows. Its methods pass each error to mayRetry, and repeat the
// page unless that returns false.
type Scanner struct {
	query fsm.Query[request, response]
}

// NewScanner declares a scanner with one of the machine's operation codes.
func NewScanner(kind shard.Kind, code uint8) Scanner {
	return Scanner{fsm.NewQuery[request, response](kind, code)}
}

// Handle registers the scanner.
func (s Scanner) Handle(machine *fsm.Machine, source Source) {
	s.query.Handle(machine, func(
		_ context.Context, reader *fsm.Reader, key shard.Key, asked *request,
	) (response, error) {
		page := response{Next: Position{Key: reader.Descriptor().End}}
		rowCount, previous := 0, Position{}
		for position, ref := range source(reader, Position{key, asked.FirstID}) {
			if (rowCount >= maxPageRows || len(page.Refs) >= maxPageRefs) && position != previous {
				page.Next = position
				break
			}
			rowCount, previous = rowCount+1, position
			if hash := ref.computeHash(); len(asked.Selection) == 0 {
				page.Hashes = append(page.Hashes, hash)
			} else if asked.Selection.contains(hash) {
				page.Refs = append(page.Refs, ref)
			}
		}
		return page, nil
	})
}

// ComputeSums reads all refs. bucketCount must be a multiple of 8.
func (s Scanner) ComputeSums(
	ctx context.Context, router *routing.Router, bucketCount int, mayRetry func(error) bool,
) Sums {
	sums := make(Sums, bucketCount)
	s.visitPages(ctx, router, nil, Position{}, mayRetry, func(_ Position, page *response) error {
		for _, hash := range page.Hashes {
			sums[hash%uint64(bucketCount)] += hash
		}
		return nil
	})
	return sums
}

// VisitSelection passes the refs of selection, which must not be empty, to visit in order and in batches, from start on.
// Each batch comes with the position from which a later call would continue with it.
func (s Scanner) VisitSelection(
	ctx context.Context, router *routing.Router, selection Selection, start Position, mayRetry func(error) bool,
	visit func(Position, []Ref) error,
) {
	s.visitPages(ctx, router, selection, start, mayRetry, func(first Position, page *response) error {
		if len(page.Refs) == 0 {
			return nil
		}
		return visit(first, page.Refs)
	})
}

// visitPages has one call in progress at a time, so it occupies at most one core of the cluster.
func (s Scanner) visitPages(
	ctx context.Context, router *routing.Router, selection Selection, next Position, mayRetry func(error) bool,
	visit func(Position, *response) error,
) {
	for {
		asked := &request{FirstID: next.ID, Selection: selection}
		page, err := s.query.Call(ctx, router, fsm.Header{Key: next.Key}, asked)
		if err == nil {
			err = visit(next, &page)
		}
		if err == nil {
			next = page.Next
		}
		if err == nil && next.Key == "" || err != nil && !mayRetry(err) {
			return
		}
	}
}
