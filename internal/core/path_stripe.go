package core

import "hash/crc32"

// The namespace stores the paths of a striped range under other keys: the prefix of a stripe, followed by the path. Such a
// stored path is not hidden, and has the slashes of the path. See docs/internals/hot-ranges.md.

const (
	// StripesPrefix starts the prefixes of all stripes. It is not valid UTF-8, and sorts between the users' paths and
	// HiddenPrefix.
	StripesPrefix Path = "\xfe"
	// StripeCount is part of the disk format, as is the hash of Path.AddStripe.
	StripeCount = 16

	stripePrefixLength = len(StripesPrefix) + 1
)

// FormatStripe returns the prefix of the stripe with index.
func FormatStripe(index int) Path { return StripesPrefix + Path([]byte{'a' + byte(index)}) }

// AddStripe returns the stored path of p, which is in a striped range.
func (p Path) AddStripe() Path {
	// The multiplication keeps the linearity of the CRC from putting similar names in few stripes.
	hash := uint64(crc32.ChecksumIEEE([]byte(p))) * 0x9e3779b97f4a7c15
	return FormatStripe(int(hash>>32*StripeCount>>32)) + p
}

// GetStripe returns the prefix of the stripe of the stored path p, or "" if p is in none.
func (p Path) GetStripe() Path {
	if len(p) < stripePrefixLength || !p.HasPrefix(StripesPrefix) {
		return ""
	}
	return p[:stripePrefixLength]
}

// TrimStripe returns the path that is stored as p.
func (p Path) TrimStripe() Path { return p[len(p.GetStripe()):] }
