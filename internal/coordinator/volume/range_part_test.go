package volume_test

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

const rangePartSize = 8*codedBlockSize + 100

var uploadPrefix = namespace.FormatPartPrefix("bucket/key")

func newPartPut(number int, data []byte) volume.PutRequest {
	request := newPut(uploadPrefix+core.Path(fmt.Sprint("part/", number)), data)
	request.SourcePrefix, request.UploadOwner = uploadPrefix+"source/", "bucket/key"
	request.Attributes.Expires = core.NewTimestamp(time.Now().Add(time.Hour))
	namespace.SetUploadMark(&request.Attributes)
	request.GetMD5 = func() core.MD5 { return md5.Sum(data) }
	return request
}

// putPart reports whether the part has become a range.
func (c testCluster) putPart(request volume.PutRequest) (_ core.File, isRange bool) {
	c.Helper()
	result, err := c.getVolume(0).Put(c.Context(), request)
	require.NoError(c, err)
	_, isRange = volume.ParsePartRange(result.File)
	return result.File, isRange
}

func (c testCluster) uploadParts(data ...[]byte) (parts []core.File, rangeCount int) {
	c.Helper()
	for number, partData := range data {
		part, isRange := c.putPart(newPartPut(number, partData))
		if parts = append(parts, part); isRange {
			rangeCount++
		}
	}
	return parts, rangeCount
}

// completeUpload concatenates parts at path, and waits until they are reclaimed.
func (c testCluster) completeUpload(path core.Path, parts []core.File, expected []byte) {
	c.Helper()
	result, err := c.getVolume(1).Concatenate(c.Context(), volume.Target{Path: path}, parts)
	require.NoError(c, err)
	require.EqualValues(c, md5.Sum(expected), result.File.MD5)
	listing, err := c.getVolume(1).List(c.Context(), core.ListRequest{Prefix: uploadPrefix})
	require.NoError(c, err)
	for _, file := range listing.Files {
		c.deleteFile(file.Path)
	}
	c.waitForConvergence()
	c.requireContent(2, path, expected)
}

// runWithUploadedFile calls test with the three parts of the file "first".
func runWithUploadedFile(t *testing.T, test func(c testCluster, data [][]byte), options ...nodetest.Option) {
	runCodingCluster(t, func(c testCluster) {
		whole := generateData(3 * rangePartSize)
		data := slices.Collect(slices.Chunk(whole, rangePartSize))
		parts, rangeCount := c.uploadParts(data...)
		require.Zero(c, rangeCount)
		c.completeUpload("first", parts, whole)
		test(c, data)
	}, options...)
}

func TestRangePartsOutliveTheFileOfTheirSource(t *testing.T) {
	runWithUploadedFile(t, func(c testCluster, data [][]byte) {
		changed := [][]byte{data[2], bytes.Repeat([]byte("new"), rangePartSize), data[0], data[0]}
		parts, rangeCount := c.uploadParts(changed...)
		require.Equal(c, 3, rangeCount)
		c.deleteFile("first")
		c.waitForConvergence()
		c.completeUpload("second", parts, slices.Concat(changed...))

		parts, rangeCount = c.uploadParts(data[1]) // Its hint names reclaimed content.
		require.Zero(c, rangeCount)
		c.completeUpload("third", parts, data[1])

		parts, rangeCount = c.uploadParts(changed[1])
		require.Equal(c, 1, rangeCount)
		c.completeUpload("fourth", parts, changed[1])
	})
}

func TestRangePartSkipsItsBodyOnlyAfterVerifyStored(t *testing.T) {
	runWithUploadedFile(t, func(c testCluster, data [][]byte) {
		for _, isAccepted := range []bool{true, false} {
			request := newPartPut(1, data[1])
			request.Fingerprint, request.MaySkipBody = sha256.Sum256(data[1]), true
			if isAccepted {
				request.Body = iotest.ErrReader(core.ErrInvalid)
			}
			var stored bytes.Buffer
			request.VerifyStored = func(copyContent volume.ContentCopier) bool { return copyContent(&stored) == nil && isAccepted }
			part, isRange := c.putPart(request)
			require.Equal(c, isAccepted, isRange)
			require.Equal(c, data[1], stored.Bytes())
			require.EqualValues(c, md5.Sum(data[1]), part.MD5)
		}
	})
}

func TestPartIsStoredIfItsSourceLacksTheMargin(t *testing.T) {
	runWithUploadedFile(t, func(c testCluster, data [][]byte) {
		stoppedCount, hosts := 0, core.ListNodes(c.lookUpEntry(slices.Concat(data...)).Encoding.Fragments)
		for position, member := range c.Nodes[1:] {
			if stoppedCount < 2 && slices.Contains(hosts, member.ID()) {
				c.StopNode(position + 1)
				time.Sleep(5 * time.Second)
				stoppedCount++
				_, isRange := c.putPart(newPartPut(stoppedCount, data[stoppedCount]))
				require.Equal(c, stoppedCount == 1, isRange, "%d of 9 hosts are stopped", stoppedCount)
			}
		}
		require.Equal(c, 2, stoppedCount)
	})
}

func TestPartIsStoredUntilTheUpgradeIsFinalized(t *testing.T) {
	runWithUploadedFile(t, func(c testCluster, data [][]byte) {
		_, rangeCount := c.uploadParts(data...)
		require.Zero(c, rangeCount)
	}, nodetest.WithVersion(core.Version4))
}

func TestConcatenationRefusesAWrongRange(t *testing.T) {
	runWithUploadedFile(t, func(c testCluster, data [][]byte) {
		parts, _ := c.uploadParts(data[0], data[2])
		metadata := parts[0].Attributes.Metadata
		metadata["range"] = strings.Replace(metadata["range"], " 0 ", " 1 ", 1)
		_, err := c.getVolume(1).Concatenate(c.Context(), volume.Target{Path: "second"}, parts)
		require.ErrorIs(c, err, core.ErrCorrupt)
		require.NotContains(c, err.Error(), fmt.Sprintf("%x", sha256.Sum256(slices.Concat(data...))))
	})
}

// With the link grant, that hash would give access to the whole file of another token.
func TestFailedConcatenationDoesNotRevealTheHashOfTheSource(t *testing.T) {
	runWithUploadedFile(t, func(c testCluster, data [][]byte) {
		parts, rangeCount := c.uploadParts(data[0])
		require.Equal(c, 1, rangeCount)
		source := core.Fingerprint(sha256.Sum256(slices.Concat(data...)))
		for _, fragment := range c.lookUpEntry(slices.Concat(data...)).Encoding.Fragments {
			position := slices.IndexFunc(c.Nodes, func(member *node.Node) bool { return member.ID() == fragment.Node })
			require.NoError(c, c.Nodes[position].Blobs.Delete([]blob.Key{{Fingerprint: source, ID: fragment.Blob}}))
		}
		_, err := c.getVolume(1).Concatenate(c.Context(), volume.Target{Path: "second"}, parts)
		require.True(c, core.IsClassified(err), err)
		require.NotContains(c, err.Error(), source.String())
	})
}

func TestRetryOfAPartFindsItsOtherForm(t *testing.T) {
	runWithUploadedFile(t, func(c testCluster, data [][]byte) {
		idempotency := volume.Idempotency{Key: "key", Expires: core.NewTimestamp(time.Now().Add(time.Hour))}
		sendAttempt := func(number int, body []byte, allowsRange bool) (volume.SaveResult, error) {
			request, ctx := newPartPut(number, body), c.Context()
			if request.Idempotency = idempotency; !allowsRange {
				ctx = volume.VerifyDuplicates(ctx)
			}
			return c.getVolume(0).Put(ctx, request)
		}
		for number, isRangeFirst := range []bool{true, false} {
			first, err := sendAttempt(number, data[number], isRangeFirst)
			require.NoError(c, err)
			require.Equal(c, isRangeFirst, first.File.Size == 0)
			second, err := sendAttempt(number, data[number], !isRangeFirst)
			require.NoError(c, err)
			require.Equal(c, first.File.Ref, second.File.Ref)
			for _, allowsRange := range []bool{true, false} {
				_, err = sendAttempt(number, data[2], allowsRange)
				require.ErrorIs(c, err, core.ErrInvalid, "isRangeFirst=%t, allowsRange=%t", isRangeFirst, allowsRange)
			}
		}
	})
}

func TestRangePartsCountInQuotas(t *testing.T) {
	runWithUploadedFile(t, func(c testCluster, data [][]byte) {
		policy := core.Policy{Prefix: "bucket/", QuotaBytes: 5 * rangePartSize / 2}
		require.NoError(c, c.Nodes[0].Control.UpdatePolicy(c.Context(), control.QuotaPart, policy))
		time.Sleep(15 * time.Second)
		for range 2 { // The second round replaces the parts.
			_, rangeCount := c.uploadParts(data[:2]...)
			require.Equal(c, 2, rangeCount)
			_, err := c.getVolume(0).Put(c.Context(), newPartPut(2, data[2]))
			require.ErrorIs(c, err, core.ErrQuotaExceeded)
			time.Sleep(15 * time.Second)
		}
	})
}
