package s3_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/testsupport/knownbug"
)

func TestRepeatedCompletionVerifiesANewChecksum(t *testing.T) {
	f := newFixture(t)
	upload := f.appendParts(f.createUpload("key", "", ""), uploadContent)
	wrong := *upload
	wrong.ChecksumCRC32 = new("AAAAAA==")
	f.requireCode("BadDigest", f.completeUpload(&wrong))
	require.NoError(t, f.completeUpload(upload))
	var violation error
	if f.completeUpload(&wrong) == nil {
		violation = errors.New("the completion with a wrong CRC32 succeeded")
	}
	knownbug.Expect(t, violation)
}
