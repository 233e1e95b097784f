package control

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

func TestSitesTakeEffectForAllMembersOrNone(t *testing.T) {
	// Each byte is the label of a host. The last two hosts share a zone.
	for labels, expected := range map[string]string{
		"---": "", "aaa": "", "abc": "abc", "ab-": "", "abcabc--": "", "aaaaaaaab": "", "aaaaaaab": "aaaaaaab",
		"aaabbcc-": "aaabbccc", "-abbbbcc": "babbbbcc",
	} {
		var members []core.Member
		for index, label := range labels {
			member := core.Member{Host: fmt.Sprint(index), SiteLabel: strings.Trim(string(label), "-")}
			if index >= len(labels)-2 {
				member.Zone = "rack"
			}
			members = append(members, member)
		}
		assignSites(members)
		var actual strings.Builder
		for _, member := range members {
			actual.WriteString(member.Site)
		}
		require.Equal(t, expected, actual.String(), labels)
	}
}
