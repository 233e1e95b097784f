package namespace

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
)

func TestReleaseDecodesTheRowsOfAllFormats(t *testing.T) {
	var decoded Release
	expected := Release{Fingerprint: core.Fingerprint{7}, Epoch: 1 << 40}
	require.NoError(t, codec.Decode(codec.Encode(&expected), &decoded))
	require.Equal(t, expected, decoded)
	require.NoError(t, codec.Decode(codec.Encode(&expected.Fingerprint), &decoded))
	require.Equal(t, Release{Fingerprint: expected.Fingerprint}, decoded)
}
