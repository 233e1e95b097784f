package bench

import (
	"bytes"
	"io"
	"testing"
	"testing/fstest"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func TestCorpusFilesAreUniqueAndOtherwiseUnchanged(t *testing.T) {
	corpus, err := LoadCorpus(fstest.MapFS{"a": {Data: []byte("xx")}, "b/c": {Data: []byte("x")}})
	require.NoError(t, err)
	g, first := newGenerator(corpus, ""), file{contentID: 1, size: 2*stampInterval + 5}
	data, err := io.ReadAll(g.openContent(first))
	require.NoError(t, err)
	require.GreaterOrEqual(t, bytes.Count(data, []byte("x")), 2*(stampInterval-stampSize))
	require.NoError(t, g.verifyContent(first, iotest.OneByteReader(bytes.NewReader(data))))
	require.ErrorIs(t, g.verifyContent(first, bytes.NewReader(append(data, 'x'))), ErrWrongAnswer)

	other, err := io.ReadAll(g.openContent(file{contentID: 2, size: first.size}))
	require.NoError(t, err)
	require.NotEqual(t, data[stampInterval:][:stampSize], other[stampInterval:][:stampSize])
	require.ErrorIs(t, g.verifyContent(first, bytes.NewReader(other)), ErrWrongAnswer)

	_, err = LoadCorpus(fstest.MapFS{"empty": {}})
	require.ErrorContains(t, err, "found 0 bytes")
}
