package simulation

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCheckpointThatEndsLikeAHeaderIsNotCounted(t *testing.T) {
	trailer := must(hex.DecodeString("445601" + // the end of the last checkpoint
		"000000000000006c00000000000000d8000000000000014400000000000001b0" + // the offset table
		"4456010300000000000004f2000000000000000072a6f8b0959b8dab275ec4f716ba00785a283ada45f731003ee985883c24a99b" +
		"0000000000000000000000000000000048d0fc37"))
	require.EqualValues(t, 1, countBlobHeaders(trailer, false))

	header := trailer[len(trailer)-72:]
	header[30] ^= 1
	require.EqualValues(t, 1, countBlobHeaders(header, true), "bit rot must not hide a header")
}
