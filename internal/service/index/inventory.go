package index

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// A node compares its catalog with nodeTable, which has the same order. It sends a sum of the hashed keys for each
// short range, and the leader answers with the rows of the ranges whose sums differ. Both sides compute their sums
// from the rows, in one sequential pass, so no command maintains a sum and none can hide a damaged row.

//go:generate go tool msgp -file inventory.go -o inventory_gen.go -io=false -tests=false -unexported
//msgp:vartuple blobKey blobRange compareRequest compareResponse
//msgp:ignore BlobPage

const (
	// rangeBlobCount is the number of local blobs in one range.
	rangeBlobCount = 128
	// maxDifferingRows ends a response.
	maxDifferingRows = 4096
)

var (
	compareQuery = shard.NewQuery[compareRequest, compareResponse](shard.Index, 70)

	maxBlobKey = blobKey{core.Fingerprint(bytes.Repeat([]byte{0xff}, 32)), core.BlobID(bytes.Repeat([]byte{0xff}, 16))}
)

// blobKey is the encodable form of blob.Key.
type blobKey struct {
	Fingerprint core.Fingerprint
	ID          core.BlobID
}

func (k blobKey) isAfter(other blobKey) bool { return blob.Key(k).Compare(blob.Key(other)) > 0 }

func (k blobKey) computeHash() uint64 {
	var encoded [len(k.Fingerprint) + len(k.ID)]byte
	copy(encoded[copy(encoded[:], k.Fingerprint[:]):], k.ID[:])
	return xxhash.Sum64(encoded[:])
}

// blobRange holds the keys above those of the previous range, up to and including Last.
type blobRange struct {
	Last blobKey
	Sum  uint64
}

// compareRequest covers the keys above After, which is inside the first of Ranges or at its start.
type compareRequest struct {
	Node   core.NodeID
	After  blobKey
	Ranges []blobRange
}

// compareResponse covers the keys of the request up to and including Last.
type compareResponse struct {
	// IsEqual has an element for some prefix of the ranges. Listed has the rows of all but the equal ones.
	IsEqual []bool
	Listed  []blobKey
	Last    blobKey
}

// BlobPage holds all blobs of a node above After, up to the last of Blobs or, with IsLast, without an upper bound.
type BlobPage struct {
	After  blob.Key
	Blobs  []blob.Info
	IsLast bool
}

func (p *BlobPage) computeRanges() (ranges []blobRange) {
	for infos := range slices.Chunk(p.Blobs, rangeBlobCount) {
		summed := blobRange{Last: blobKey(infos[len(infos)-1].Key)}
		for position := range infos {
			summed.Sum += blobKey(infos[position].Key).computeHash()
		}
		ranges = append(ranges, summed)
	}
	if p.IsLast {
		ranges = append(ranges, blobRange{Last: maxBlobKey})
	}
	return ranges
}

// CompareBlobs passes the blobs that entries list on node, and that page lacks, to visitAbsent in batches. It
// returns the blobs of page that no entry lists there. Both are only candidates, because saves and deletes
// continue. pause separates the calls to the index.
func (c *Client) CompareBlobs(
	ctx context.Context, node core.NodeID, page *BlobPage, pause time.Duration, visitAbsent func([]blob.Key) error,
) (unlisted []blob.Info, _ error) {
	ranges, isListed := page.computeRanges(), make([]bool, len(page.Blobs))
	isEqual := make([]bool, len(ranges))
	for first, after := 0, blobKey(page.After); first < len(ranges); core.Sleep(ctx, pause) {
		request := &compareRequest{Node: node, After: after, Ranges: ranges[first:]}
		response, err := compareQuery.Call(ctx, c.router, shard.Header{Key: EncodeKey(after.Fingerprint)}, request)
		if err != nil {
			return nil, err
		}
		// A range can span several responses. If one has all its local blobs, the others have only absent ones.
		for offset, hasAllBlobs := range response.IsEqual {
			isEqual[first+offset] = isEqual[first+offset] || hasAllBlobs
		}
		if err := visitAbsent(page.markListed(response.Listed, isListed)); err != nil {
			return nil, err
		}
		for after = response.Last; first < len(ranges) && !ranges[first].Last.isAfter(after); {
			first++
		}
	}
	for position := range page.Blobs {
		if !isListed[position] && !isEqual[position/rangeBlobCount] {
			unlisted = append(unlisted, page.Blobs[position])
		}
	}
	return unlisted, nil
}

// markListed sets isListed for those of listed that the page has, and returns the others.
func (p *BlobPage) markListed(listed []blobKey, isListed []bool) (absent []blob.Key) {
	compareKey := func(info blob.Info, key blob.Key) int { return info.Key.Compare(key) }
	for _, key := range listed {
		if position, isFound := slices.BinarySearchFunc(p.Blobs, blob.Key(key), compareKey); isFound {
			isListed[position] = true
		} else {
			absent = append(absent, blob.Key(key))
		}
	}
	return absent
}

func serveCompare(
	_ context.Context, reader *shard.Reader, start shard.Key, request *compareRequest,
) (compareResponse, error) {
	response := compareResponse{Last: maxBlobKey}
	if end := reader.Descriptor().End; end != "" {
		response.Last = blobKey{Fingerprint: DecodeKey(end)} // no blob has the ID zero
	}
	remaining, sum, rangeStart := request.Ranges, uint64(0), 0
	finishRange := func() {
		isEqual := sum == remaining[0].Sum
		if isEqual {
			response.Listed = response.Listed[:rangeStart]
		}
		response.IsEqual = append(response.IsEqual, isEqual)
		remaining, sum, rangeStart = remaining[1:], 0, len(response.Listed)
	}
	for row := range scanNodeRowsFrom(reader, request.Node, start) {
		key := blobKey{DecodeKey(row.Key), row.ID}
		if !key.isAfter(request.After) {
			continue
		}
		for len(remaining) > 0 && key.isAfter(remaining[0].Last) {
			finishRange()
		}
		if len(remaining) == 0 {
			return response, nil
		}
		response.Listed, sum = append(response.Listed, key), sum+key.computeHash()
		if len(response.Listed) == maxDifferingRows {
			response.Last = key
			break
		}
	}
	if len(remaining) > 0 {
		finishRange()
	}
	return response, nil
}
