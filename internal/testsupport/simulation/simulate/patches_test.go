package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/testsupport/simulation/overlay"
)

func TestPatchesMatchTheSource(t *testing.T) {
	_, err := overlay.ApplyHunks(listHunks(true))
	require.NoError(t, err)
}

func TestAbsentOrAmbiguousTextIsRefused(t *testing.T) {
	for _, old := range []string{"text that does not occur", "github.com"} {
		_, err := overlay.ApplyHunks(overlay.ParsePatch("@@ go.mod\n-" + old + "\n+new"))
		require.ErrorContains(t, err, "out of date")
	}
}
