package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

func TestMergeDefaultHosts(t *testing.T) {
	members := []core.Member{
		{BootID: "1", Host: "c", DefaultHost: "c"},
		{BootID: "1", Host: "b", DefaultHost: "b"},
		{BootID: "1", Host: "a", Role: core.Removed},
		{BootID: "2", Host: "d", DefaultHost: "d"},
		{BootID: "2", Host: "e"},
		{BootID: "2", Host: "f"},
		{Host: "g", DefaultHost: "g"},
		{Host: "h"},
	}
	mergeDefaultHosts(members)
	for index, expected := range []string{"b", "b", "a", "e", "e", "f", "g", "h"} {
		require.Equal(t, expected, members[index].Host, "member %d", index)
	}
}
