package namespace

import (
	"cmp"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/wutong-build/dedupvol/internal/core"
)

//go:generate go tool msgp -file use_order.go -o use_order_gen.go -io=false -tests=false -unexported
//msgp:vartuple UsePoint

// UseRank orders files by their last use. Its low bits are a hash of the path, which separates the files of one command.
type UseRank int64

const rankHashBits = 20

// UnevictableRank follows the ranks of all files. A histogram for a quota gives it to the files that cannot go yet.
const UnevictableRank UseRank = math.MaxInt64

// ComputeUseRank returns the rank of file, which only rises while its path exists.
func ComputeUseRank(file *core.File) UseRank {
	hash := xxh3.HashString(string(file.Path.TrimStripe())) >> (64 - rankHashBits)
	return computeLowestRank(file.GetLastUse()) | UseRank(hash)
}

func computeLowestRank(lastUse core.Timestamp) UseRank {
	return UseRank(min(max(lastUse, 1), math.MaxInt64>>rankHashBits-1)) << rankHashBits
}

// UsePoint stands for files whose ranks are at least Rank.
type UsePoint struct {
	Rank  UseRank
	Bytes int64
	// IsKept means that a cutoff at Rank would evict none of the files.
	IsKept bool
}

// UseHistogram divides the logical bytes of a set of files by rank. It may date bytes too early, and too late only
// with UnevictableRank.
type UseHistogram []UsePoint

// SumBytes returns the size of all files.
func (h UseHistogram) SumBytes() (total int64) {
	for _, point := range h {
		total += point.Bytes
	}
	return total
}

func (h UseHistogram) sortPoints() {
	slices.SortFunc(h, func(a, b UsePoint) int { return cmp.Compare(a.Rank, b.Rank) })
}

// limitBytes sorts h, and removes the bytes beyond maxBytes from its last points.
func (h UseHistogram) limitBytes(maxBytes int64) {
	h.sortPoints()
	for index := range h {
		h[index].Bytes = min(h[index].Bytes, maxBytes)
		maxBytes -= h[index].Bytes
	}
}

// appendJoined appends the sum of the sorted group to h. If that starts with kept files, the first other one starts a
// second point, because no cutoff could otherwise reach it.
func (h UseHistogram) appendJoined(group UseHistogram) UseHistogram {
	keptLength := max(0, slices.IndexFunc(group, func(point UsePoint) bool { return !point.IsKept }))
	for _, part := range []UseHistogram{group[:keptLength], group[keptLength:]} {
		if len(part) > 0 {
			h = append(h, UsePoint{Rank: part[0].Rank, Bytes: part.SumBytes(), IsKept: part[0].IsKept})
		}
	}
	return h
}

// Compact sorts h in place, and joins neighbors in at most maxPointCount + 1 groups, each of which leaves one point or
// two. One group takes all that follow the first excessBytes.
func (h UseHistogram) Compact(excessBytes int64, maxPointCount int) UseHistogram {
	h.sortPoints()
	headLength := 0
	for ; headLength < len(h) && excessBytes > 0; headLength++ {
		excessBytes -= h[headLength].Bytes
	}
	compacted := h[:0]
	for group := range slices.Chunk(h[:headLength], max(1, (headLength+maxPointCount-1)/maxPointCount)) {
		compacted = compacted.appendJoined(group)
	}
	return compacted.appendJoined(h[headLength:])
}

// FindCutoff returns the highest rank of a point from which on the files exceed maxBytes, or zero. It sorts h.
func (h UseHistogram) FindCutoff(maxBytes int64) UseRank {
	h.sortPoints()
	for _, point := range slices.Backward(h) {
		if maxBytes -= point.Bytes; maxBytes < 0 {
			return point.Rank
		}
	}
	return 0
}
