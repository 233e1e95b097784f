package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

var (
	offerVoters = []core.NodeID{1, 2, 3, 4, 5, 6}
	offerSize   = core.BlobSize{StoredBytes: 1, IsSmall: true}
)

func assignThreeZones(index int, member *core.Member) {
	member.Zone, member.CapacityBytes, member.FreeBytes = fmt.Sprint(index%3), 1000, 500
}

func TestVotersFormTwoOfferGroupsThatSpanTheZones(t *testing.T) {
	p, _ := newTestPlacement(12, assignThreeZones)
	reversed := slices.Clone(offerVoters)
	slices.Reverse(reversed)
	for _, voters := range [][]core.NodeID{offerVoters, reversed} {
		require.Equal(t, []core.NodeID{1, 2, 3}, p.ChooseOfferNodes(core.Fingerprint{31: 0}, voters, offerSize))
		require.Equal(t, []core.NodeID{4, 5, 6}, p.ChooseOfferNodes(core.Fingerprint{31: 1}, voters, offerSize))
	}
}

func TestOfferNeedsThreeSuitableHosts(t *testing.T) {
	for name, update := range map[string]func(*core.Member){
		"draining":     func(member *core.Member) { member.Role = core.Draining },
		"slow":         func(member *core.Member) { member.IsSlow = true },
		"fuller":       func(member *core.Member) { member.FreeBytes = 400 },
		"in same zone": func(member *core.Member) { member.Zone = "0" },
	} {
		p, _ := newTestPlacement(12, func(index int, member *core.Member) {
			if assignThreeZones(index, member); member.ID == 2 {
				update(member)
			}
		})
		require.Nil(t, p.ChooseOfferNodes(core.Fingerprint{}, offerVoters[:3], offerSize), name)
	}
	p, _ := newTestPlacement(7, assignThreeZones)
	require.Nil(t, p.ChooseOfferNodes(core.Fingerprint{}, offerVoters, offerSize), "two replicas")
}
