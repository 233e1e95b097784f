package quota_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/service/quota"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// saveWithHook saves new content, and calls beforeLink between the reservation and the link.
func saveWithHook(t *testing.T, through *node.Node, path core.Path, size int, beforeLink func()) error {
	request := volume.PutRequest{Body: strings.NewReader(strings.Repeat("y", size)), Size: int64(size)}
	request.Path = path
	request.Idempotency = volume.Idempotency{Key: "key", Expires: core.NewTimestamp(time.Now().Add(time.Hour))}
	request.GetMD5 = func() core.MD5 {
		beforeLink()
		return core.MD5{1}
	}
	_, err := through.Volume.Put(t.Context(), request)
	return err
}

func TestOverwriteIsChargedInFullAfterADelete(t *testing.T) {
	for name, otherSize := range map[string]int{"fits": 10, "exceeds": 90} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				first := nodetest.Start(t, 3).Nodes[0]
				setQuota(t, first, "team/", 100)
				require.NoError(t, saveBytes(t, first, "team/first", 90))
				err := saveWithHook(t, first, "team/first", 90, func() {
					assert.NoError(t, first.Volume.Delete(t.Context(), volume.DeleteRequest{Path: "team/first"}))
					assert.NoError(t, saveBytes(t, first, "team/second", otherSize))
				})
				if name == "fits" {
					require.NoError(t, err)
				} else {
					require.ErrorIs(t, err, core.ErrQuotaExceeded)
				}
			})
		})
	}
}

func TestOverlappingSavesOfOnePathAreChargedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := nodetest.Start(t, 3).Nodes[0]
		setQuota(t, first, "team/", 100)
		require.NoError(t, saveWithHook(t, first, "team/file", 90, func() {
			assert.ErrorIs(t, saveBytes(t, first, "team/other", 90), core.ErrUnavailable, "the held save may still fail")
			assert.NoError(t, saveBytes(t, first, "team/file", 90))
			assert.ErrorIs(t, saveBytes(t, first, "team/other", 90), core.ErrQuotaExceeded)
		}))
	})
}

func TestOverlappingSavesOfOnePathMayDifferInSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := nodetest.Start(t, 3).Nodes[0]
		setQuota(t, first, "team/", 100)
		require.NoError(t, saveWithHook(t, first, "team/file", 90, func() {
			assert.NoError(t, saveBytes(t, first, "team/file", 60))
		}))
	})
}

func TestMeasurementOfAnotherVersionRefusesNoOverwrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := nodetest.Start(t, 3).Nodes[0]
		// Reserve lists the policies for each check and each poll.
		var hooksByCall map[int]func()
		callCount := 0
		guard := quota.NewGuard(first.Router, func() core.Policies {
			if callCount++; hooksByCall[callCount] != nil {
				hooksByCall[callCount]()
			}
			return core.Policies{{Prefix: "team/", QuotaBytes: 100}}
		})
		reserveOverwrite := func() {
			reservation, err := guard.Reserve(t.Context(), quota.Charge{Path: "team/file", Size: 95})
			require.NoError(t, err)
			reservation.Finish(false)
		}
		require.NoError(t, saveBytes(t, first, "team/file", 90))
		reserveOverwrite() // The guard keeps this measurement until the collector knows the quota.
		require.NoError(t, saveBytes(t, first, "team/file", 20))
		const firstPoll, checkAfterFirstPoll = 3, 4
		callCount, hooksByCall = 0, map[int]func(){
			firstPoll: func() { assert.NoError(t, saveBytes(t, first, "team/file", 10)) },
			checkAfterFirstPoll: func() {
				setQuota(t, first, "team/", 100)
				time.Sleep(15 * time.Second) // The collector's node learns of the quota.
			},
		}
		reserveOverwrite()
	})
}

func savePart(t *testing.T, through *node.Node, owner, name core.Path, size int) error {
	request := volume.PutRequest{Body: strings.NewReader(strings.Repeat("x", size)), Size: int64(size)}
	request.Path, request.UploadOwner = namespace.FormatPartPrefix(owner)+name, owner
	request.Attributes.Expires = core.NewTimestamp(time.Now().Add(time.Hour))
	namespace.SetUploadMark(&request.Attributes)
	_, err := through.Volume.Put(t.Context(), request)
	return err
}

func TestPartsMayReplaceSeveralObjectsAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, owners := nodetest.Start(t, 3).Nodes[0], []core.Path{"team/100", "team/10", "team/1"}
		setQuota(t, first, "team/", 100)
		for _, owner := range owners {
			require.NoError(t, saveBytes(t, first, string(owner), 30))
		}
		for _, name := range []core.Path{"1", "2"} {
			for _, owner := range owners {
				require.NoError(t, savePart(t, first, owner, name, 15))
			}
		}
		require.ErrorIs(t, savePart(t, first, "team/1", "3", 11), core.ErrQuotaExceeded)
	})
}

func TestPartsMayReplaceAnObjectAboveALoweredQuota(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := nodetest.Start(t, 3).Nodes[0]
		require.NoError(t, saveBytes(t, first, "team/object", 50))
		require.NoError(t, saveBytes(t, first, "team/other", 100))
		setQuota(t, first, "team/", 100)
		savePart := func(name core.Path, size int) error {
			request := volume.PutRequest{Body: strings.NewReader(strings.Repeat("x", size)), Size: int64(size)}
			request.Path, request.UploadOwner = namespace.PartPrefix+"team/object/"+name, "team/object"
			request.Attributes.Expires = core.NewTimestamp(time.Now().Add(time.Hour))
			namespace.SetUploadMark(&request.Attributes)
			_, err := first.Volume.Put(t.Context(), request)
			return err
		}
		require.NoError(t, savePart("1", 30))
		require.NoError(t, savePart("2", 20))
		require.ErrorIs(t, savePart("3", 1), core.ErrQuotaExceeded)
	})
}
