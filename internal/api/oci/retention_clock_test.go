package oci

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

func TestTagFromAClockThatRanAheadDisplacesNoLaterOne(t *testing.T) {
	now := core.NewTimestamp(time.Now())
	node := &manifestNode{file: core.File{Path: "manifest", Modified: now.Add(-time.Hour)}}
	ages := map[string]time.Duration{"future": -24 * time.Hour, "newer": time.Hour, "older": 2 * time.Hour}
	for name, age := range ages {
		file := core.File{Path: core.Path(name), Modified: now.Add(-age)}
		node.tags = append(node.tags, &tagNode{name: name, file: file, manifest: node})
	}
	plan := planRetention(inventory{"": node}, &core.Policy{MaxAge: time.Minute, KeepLastCount: 1}, now)
	require.Len(t, plan.tags, 1)
	require.Equal(t, "older", plan.tags[0].name)
}
