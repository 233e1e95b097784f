package redundancy

import (
	"cmp"
	"maps"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
)

// usageTolerance is how far a node's used fraction may exceed the cluster's.
const usageTolerance = 0.1

// listHostSpaces returns the usable bytes of each host that is neither departing nor full, in ascending order.
func listHostSpaces(members []core.Member, isSmall bool) []int64 {
	spaces := map[string]int64{}
	for _, member := range members {
		if !member.NeedsReplacement() && member.FreeBytes >= member.CapacityBytes/1000*minWritablePermille {
			spaces[member.Host] = max(spaces[member.Host], member.GetUsableBytes(isSmall))
		}
	}
	return slices.Sorted(maps.Values(spaces))
}

// hasSpace reports whether distinct hosts can store the blobs of scheme, for any content of class.
func (t *Topology) hasSpace(scheme core.Scheme, class Class) bool {
	// The factor covers the rounding of the class, and the error of the recorded free space.
	return t.canStore(scheme, class, class.StoredSize*5/3)
}

// mayHaveSpace is hasSpace for the smallest content of class.
func (t *Topology) mayHaveSpace(scheme core.Scheme, class Class) bool {
	return t.canStore(scheme, class, class.StoredSize)
}

func (t *Topology) canStore(scheme core.Scheme, class Class, storedSize int64) bool {
	spaces := t.largeSpaces
	if class.StoredSize <= t.blockSize {
		spaces = t.smallSpaces
	}
	fullCount, _ := slices.BinarySearch(spaces, max(storedSize/int64(scheme.DataCount), 1))
	return len(spaces)-fullCount >= scheme.CountBlobs()
}

// estimateBlobSize returns the size of each blob of content under scheme. storedSize is zero if it is unknown.
func (t *Topology) estimateBlobSize(content core.Content, storedSize int64, scheme core.Scheme) core.BlobSize {
	if content.Encoding != nil {
		storedSize = content.Encoding.StoredSize
	}
	size := core.BlobSize{StoredBytes: cmp.Or(storedSize, content.Size), IsSmall: content.Size <= t.blockSize}
	return size.Divide(scheme)
}

func computeFreeFraction(members []core.Member) float64 {
	var capacityBytes, freeBytes int64
	for _, member := range members {
		if member.AcceptsReplicas() {
			capacityBytes, freeBytes = capacityBytes+member.CapacityBytes, freeBytes+member.FreeBytes
		}
	}
	return float64(freeBytes) / float64(max(capacityBytes, 1))
}

// ComputeExcessBytes returns the bytes that rebalancing should move off a node, if the result is positive.
func (t *Topology) ComputeExcessBytes(capacityBytes, freeBytes int64) int64 {
	return int64((t.freeFraction-usageTolerance)*float64(capacityBytes)) - freeBytes
}

// staysBalanced reports whether member has no excess after it has stored a blob, however its record is rounded.
func (t *Topology) staysBalanced(member *core.Member, size core.BlobSize) bool {
	freeBytes := member.FreeBytes - member.FreeBytes/core.FreeSpaceSteps - size.StoredBytes
	return t.ComputeExcessBytes(member.CapacityBytes, freeBytes) <= 0
}
