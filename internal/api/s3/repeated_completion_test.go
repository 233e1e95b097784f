package s3_test

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const wrongCRC32 = "AAAAAA=="

func TestRepeatedCompletionVerifiesANewChecksum(t *testing.T) {
	f := newFixture(t)
	upload := f.appendParts(f.createUpload("key", "", ""), uploadContent)
	wrong := *upload
	wrong.ChecksumCRC32 = new(wrongCRC32)
	f.requireCode("BadDigest", f.completeUpload(&wrong))
	require.NoError(t, f.completeUpload(upload))
	f.requireCode("NoSuchUpload", f.completeUpload(&wrong))
	require.NoError(t, f.completeUpload(upload))

	upload = f.appendParts(f.createUpload("key", "", ""), uploadContent)
	digest := binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(uploadContent))
	upload.ChecksumCRC32 = new(base64.StdEncoding.EncodeToString(digest))
	require.NoError(t, f.completeUpload(upload))
	require.NoError(t, f.completeUpload(upload))
	upload.ChecksumCRC32 = new(wrongCRC32)
	f.requireCode("NoSuchUpload", f.completeUpload(upload))
}

func TestRepeatedCompletionVerifiesItsSizeAndParts(t *testing.T) {
	f := newFixture(t)
	upload := f.appendParts(f.createUpload("key", "CRC32", "FULL_OBJECT"), uploadContent)
	require.NoError(t, f.completeUpload(upload))
	upload.MpuObjectSize = new(int64(len(uploadContent) + 1))
	f.requireCode("InvalidRequest", f.completeUpload(upload))
	upload.MpuObjectSize = new(int64(len(uploadContent)))
	require.NoError(t, f.completeUpload(upload))
	upload.MultipartUpload.Parts[0].ChecksumCRC32 = new(wrongCRC32)
	f.requireCode("NoSuchUpload", f.completeUpload(upload))
	upload.MultipartUpload.Parts[0].ChecksumCRC32 = nil
	require.NoError(t, f.completeUpload(upload))
}

func TestCompletionWithAWrongChecksumFinishesNoInterruptedOne(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		s.interruptCompletion()
		wrong := *s.upload
		wrong.ChecksumCRC32 = new(wrongCRC32)
		s.requireCode("ServiceUnavailable", s.completeUpload(&wrong))
		time.Sleep(2 * time.Minute)
		s.requireCode("BadDigest", s.completeUpload(&wrong))
		s.requireAbsent("key")
		require.NoError(s, s.completeUpload(s.upload))
	})
}
