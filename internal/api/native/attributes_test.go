package native

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

func TestListingKeepsLatin1Metadata(t *testing.T) {
	metadata := map[string]string{"x-amz-meta-a": "caf\xe9", "x-amz-meta-b": "café", "content-disposition": "\xfc"}
	body := newFileBody(core.File{Attributes: core.Attributes{Metadata: metadata}})
	require.Equal(t, map[string]string{"a": "café", "b": "café"}, body.Metadata)
	require.Equal(t, map[string]string{"content-disposition": "ü"}, body.Headers)
}
