package volume_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
)

// putAdmitted saves data, digest first, as a request of controller.
func (c testCluster) putAdmitted(
	ctx context.Context, controller *admission.Controller, path core.Path, data []byte,
) error {
	ctx, admitted := controller.StartRequest(ctx, nil, 0)
	defer admitted.Finish()
	if err := admission.Admit(ctx, "token"); err != nil {
		return err
	}
	request := newPut(path, data)
	request.Fingerprint, request.MaySkipBody = sha256.Sum256(data), true
	_, err := c.getVolume(0).Put(ctx, request)
	return err
}

func TestUploadRefusedForOverloadGivesUpItsClaim(t *testing.T) {
	runCluster(t, func(c testCluster) {
		data := generateData(100)
		c.putFile(0, "warm-up", []byte("a"))
		withoutMemory := admission.New(admission.Limits{RequestCount: 1})
		require.ErrorIs(c, c.putAdmitted(c.Context(), withoutMemory, "refused", data), core.ErrOverloaded)
		start := time.Now()
		withMemory := admission.New(admission.Limits{RequestCount: 1, MemoryBytes: 1 << 20})
		require.NoError(c, c.putAdmitted(c.Context(), withMemory, "next", data))
		require.Less(c, time.Since(start), time.Second)
	})
}

func TestRequestsThatWaitForAClaimDoNotKeepItsHolderOut(t *testing.T) {
	runCluster(t, func(c testCluster) {
		data := generateData(100)
		controller := admission.New(admission.Limits{RequestCount: 1, MemoryBytes: 1 << 20})
		_, err := c.getVolume(0).Link(c.Context(), volume.LinkRequest{
			Target: volume.Target{Path: "holder"}, Fingerprint: sha256.Sum256(data), Size: 100, Claimant: "holder",
		})
		require.ErrorIs(c, err, core.ErrContentMissing)
		start := time.Now()
		var saves errgroup.Group
		for _, path := range []core.Path{"waiter-1", "waiter-2", "holder"} {
			saves.Go(func() error { return c.putAdmitted(c.Context(), controller, path, data) })
			synctest.Wait()
		}
		require.NoError(c, saves.Wait())
		require.Less(c, time.Since(start), time.Second)
		require.Zero(c, controller.GetUsage())
	})
}

func TestListingOfLargeRowsIsCompleteAndHoldsOnlyItsLastPage(t *testing.T) {
	runCluster(t, func(c testCluster) {
		const fileCount, metadataSize = 100, 8000
		var expected []core.File
		for index := range fileCount {
			request := newPut(core.Path(fmt.Sprintf("%03d", index)), nil)
			request.Attributes.Metadata = map[string]string{"x-amz-meta-a": strings.Repeat("a", metadataSize)}
			result, err := c.getVolume(0).Put(c.Context(), request)
			require.NoError(c, err)
			expected = append(expected, result.File)
		}
		controller := admission.New(admission.Limits{MemoryBytes: 4 << 20})
		ctx, admitted := controller.StartRequest(c.Context(), nil, 0)
		defer admitted.Finish()
		for range 10 {
			listing, err := c.getVolume(1).List(ctx, core.ListRequest{})
			require.NoError(c, err)
			for index := range listing.Files {
				listing.Files[index].Clock = nil // The result of a save has none.
			}
			require.Equal(c, expected, listing.Files)
			require.InEpsilon(c, fileCount*metadataSize, controller.GetUsage().ReservedBytes, 0.2)
		}
	})
}
