package content

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

func TestRebootedContainersDoNotCountAsTwoHosts(t *testing.T) {
	runWithEachSize(t, 2, func(t *testing.T, c *testCluster, data []byte) {
		stored := c.saveData(data)
		for registered := range 2 {
			// Both nodes run on the new kernel, and only one has registered its boot ID.
			c.nodes[0].BootID, c.nodes[1].BootID = "new", "new"
			c.UpdateMembers(func(index int, member *core.Member) {
				if member.DefaultHost, member.BootID = member.Host, "old"; index == registered {
					member.BootID = "new"
				}
			})
			require.ElementsMatch(t, []core.Presence{core.Present, core.Unknown}, c.nodes[0].Probe(t.Context(), stored, 2))
			upload, err := c.nodes[0].Stage(t.Context(), bytes.NewReader(data), int64(len(data)))
			if err == nil {
				_, _, err = upload.Seal(t.Context())
				upload.Close()
			}
			require.ErrorIs(t, err, core.ErrUnavailable)

			// A node that has rebooted alone must serve before the control shard has registered that.
			c.nodes[1-registered].BootID = "another"
			require.Equal(t, []core.Presence{core.Present, core.Present}, c.nodes[0].Probe(t.Context(), stored, 2))
			c.saveData(data)
		}
	})
}
