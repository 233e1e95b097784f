package erasure

import "github.com/wutong-build/dedupvol/internal/core"

// IdentitySize is the number of bytes at the start of a fragment that ParseIdentity needs.
const IdentitySize = identitySize

// ParseIdentity returns the layout, without its sizes, and the index of the fragment that starts with identity.
func ParseIdentity(identity []byte) (_ Layout, fragment int, isValid bool) {
	if len(identity) != identitySize || identity[0]-firstCellVersion > byte(core.StreamFormat2) {
		return Layout{}, 0, false
	}
	scheme := core.Scheme{DataCount: int(identity[1]), ParityCount: int(identity[2])}
	fragment = int(identity[3])
	layout := Layout{Scheme: scheme, ID: core.EncodingID(identity[8:])}
	layout.Format = core.StreamFormat(identity[0] - firstCellVersion)
	return layout, fragment, scheme.IsCoded() && fragment < scheme.CountBlobs()
}

// ListStoredSizes returns each StoredSize whose fragments have fragmentSize. They differ in the padding.
func (l Layout) ListStoredSizes(fragmentSize int64) (sizes []int64) {
	fullStripeCount := (fragmentSize - 1) / int64(l.CellSize)
	payloadSize := fragmentSize - fullStripeCount*int64(l.CellSize) - int64(l.GetHeaderSize())
	if payloadSize <= 0 {
		return nil
	}
	for padding := range int64(l.DataCount) {
		sizes = append(sizes, fullStripeCount*l.getStripeCapacity()+payloadSize*int64(l.DataCount)-padding)
	}
	return sizes
}
