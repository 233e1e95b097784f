package redundancy

import (
	"fmt"
	"testing"
	"unicode"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

func TestCodeSpreadsOverZonesOnlyWithEnoughHostsThatHaveSpace(t *testing.T) {
	// Each letter is the zone of one host, which is full if the letter is a capital.
	for zones, expected := range map[string]bool{
		"aabbcc": true, "aaabbcd": true, "aaaaaa": false, "aaabbb": false, "aaabbc": false, "aaabbcC": false,
	} {
		var members []core.Member
		for index, letter := range zones {
			member := core.Member{ID: core.NodeID(index + 1), Host: fmt.Sprint(index), CapacityBytes: 1 << 30}
			if member.Zone = string(unicode.ToLower(letter)); unicode.IsLower(letter) {
				member.FreeBytes = member.CapacityBytes
			}
			members = append(members, member)
		}
		require.Equal(t, expected, NewTopology(members, 0).CanSpreadOverZones(core.Scheme{DataCount: 4, ParityCount: 2}), zones)
	}
}
