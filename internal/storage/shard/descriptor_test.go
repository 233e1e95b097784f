package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

func TestRangesNameStripesInWords(t *testing.T) {
	first, last := Key(core.FormatStripe(0)), Key(core.FormatStripe(core.StripeCount-1))
	for expected, keys := range map[string]Descriptor{
		`the paths from "a" to before "ci/" in stripe 1 of 16`:  {Kind: Namespace, Start: "a", End: first + "ci/"},
		`the paths from "ci/7" in stripe 16 of 16 to the last`:  {Kind: Namespace, Start: last + "ci/7"},
		`the index entries of the hashes from fe61 to the last`: {Kind: Index, Start: first},
	} {
		require.Equal(t, expected, keys.DescribeRange())
	}
}
