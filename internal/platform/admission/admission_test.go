package admission

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

const mebibyte = 1 << 20

var testLimits = Limits{
	RequestCount: 256, MemoryBytes: 512 * mebibyte, SmallBytes: mebibyte, OptionalBytes: 4 * mebibyte,
}

type cancelingClient context.CancelFunc

func (c cancelingClient) AbortTransfer() { c() }

type fixture struct {
	*Controller
	t                         *testing.T
	ctx                       context.Context
	requests                  sync.WaitGroup
	servedCount, refusedCount atomic.Int64
}

func runWithController(t *testing.T, test func(*testing.T, *fixture)) {
	runWithLimits(t, testLimits, test)
}

// runWithLimits also requires that the requests leave nothing behind.
func runWithLimits(t *testing.T, limits Limits, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		f := &fixture{Controller: New(limits), t: t, ctx: ctx}
		test(t, f)
		cancel()
		f.requests.Wait()
		require.Zero(t, f.used)
		require.Empty(t, f.accounts)
	})
}

func (f *fixture) serveRequest(accountName string, byteCount int64, serve func(context.Context) error) error {
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	ctx, request := f.StartRequest(ctx, cancelingClient(cancel), 1024)
	defer request.Finish()
	if err := Admit(ctx, accountName); err != nil {
		return err
	}
	if err := reserveBytes(ctx, byteCount); err != nil {
		return err
	}
	return serve(ctx)
}

func (f *fixture) startRequests(accountName string, count int, byteCount int64, serve func(context.Context) error) {
	for range count {
		f.requests.Go(func() {
			if err := f.serveRequest(accountName, byteCount, serve); err == nil {
				f.servedCount.Add(1)
			} else if f.ctx.Err() == nil && assert.ErrorIs(f.t, err, core.ErrOverloaded) {
				f.refusedCount.Add(1)
			}
		})
	}
	synctest.Wait()
}

func (f *fixture) measureWait(accountName string, byteCount int64) time.Duration {
	start := time.Now()
	require.NoError(f.t, f.serveRequest(accountName, byteCount, newWork(0)))
	return time.Since(start)
}

func reserveBytes(ctx context.Context, byteCount int64) error {
	reservation := NewReservation(ctx)
	return reservation.Grow(ctx, byteCount)
}

func stallTransfer(ctx context.Context) error {
	getRequest(ctx).BeginTransfer()
	<-ctx.Done()
	return nil
}

func newWork(duration time.Duration) func(context.Context) error {
	return func(ctx context.Context) error {
		core.Sleep(ctx, duration)
		return nil
	}
}

func TestBurstQueuesAndDoesNotDelayAnotherAccount(t *testing.T) {
	runWithController(t, func(t *testing.T, f *fixture) {
		f.startRequests("burst", 10_000, 16<<10, newWork(10*time.Millisecond))
		require.EqualValues(t, testLimits.RequestCount, f.GetUsage().AdmittedCount)
		require.Equal(t, 10*time.Millisecond, f.measureWait("other", 16<<10))
		f.requests.Wait()
		require.EqualValues(t, 10_000, f.servedCount.Load())
	})
}

func TestStalledAccountsArePreemptedOnlyForAnotherAccount(t *testing.T) {
	for _, byteCount := range []int64{0, 4 * mebibyte} { // The first exhausts the slots, and the second the memory.
		for _, accountCount := range []int{1, 10} {
			runWithController(t, func(t *testing.T, f *fixture) {
				f.startRequests("0", 300, byteCount, stallTransfer)
				time.Sleep(time.Second)
				require.Zero(t, f.servedCount.Load())
				for index := 1; index < accountCount; index++ {
					f.startRequests(fmt.Sprint(index), 300, byteCount, stallTransfer)
				}
				time.Sleep(3 * time.Second)
				require.InDelta(t, preemptionDelay*3/2, f.measureWait("other", byteCount), float64(preemptionDelay/2))
			})
		}
	}
}

func TestPreemptionAbortsLongestTransfersAndLeavesSlotsFree(t *testing.T) {
	runWithController(t, func(t *testing.T, f *fixture) {
		var abortedCount atomic.Int64
		preemptedCount := testLimits.RequestCount / minPreemptionDivisor
		f.startRequests("stalled", 10, 0, newWork(time.Hour))
		f.startRequests("stalled", preemptedCount, 0, func(ctx context.Context) error {
			defer abortedCount.Add(1)
			return stallTransfer(ctx)
		})
		time.Sleep(time.Second)
		f.startRequests("stalled", 300, 0, stallTransfer)
		require.Equal(t, preemptionDelay, f.measureWait("other", 0))
		require.Zero(t, f.measureWait("other", 0))
		synctest.Wait()
		require.EqualValues(t, preemptedCount, abortedCount.Load())
		require.EqualValues(t, preemptedCount, f.servedCount.Load())
		time.Sleep(ceilingDuration + time.Second)
		require.EqualValues(t, testLimits.RequestCount, f.GetUsage().AdmittedCount)
	})
}

func TestSmallReservationPassesLargeOnesThatTimeOut(t *testing.T) {
	runWithController(t, func(t *testing.T, f *fixture) {
		f.startRequests("shared", 130, 4*mebibyte, stallTransfer)
		require.Zero(t, f.measureWait("shared", maxSmallBytes))
		time.Sleep(QueueTimeout + time.Second)
		require.EqualValues(t, 2, f.refusedCount.Load())
	})
}

func TestRequestsThatHoldAllMemoryAndNeedMoreDoNotDeadlock(t *testing.T) {
	runWithController(t, func(t *testing.T, f *fixture) {
		start := time.Now()
		f.startRequests("copies", 128, 4*mebibyte, func(ctx context.Context) error {
			time.Sleep(time.Second)
			defer time.Sleep(time.Second)
			return reserveBytes(ctx, 4*mebibyte)
		})
		f.requests.Wait()
		require.Equal(t, 3*time.Second, time.Since(start))
		require.Greater(t, f.servedCount.Load(), int64(40))
	})
}

func TestYieldedSlotsAdmitOthersUntilTooManyRequestsWait(t *testing.T) {
	runWithController(t, func(t *testing.T, f *fixture) {
		waitWithoutSlot := func(ctx context.Context) error {
			if err := YieldSlot(ctx); err != nil {
				return err
			}
			return newWork(time.Hour)(ctx)
		}
		f.startRequests("storm", 15_000, 0, waitWithoutSlot)
		require.Zero(t, f.measureWait("storm", mebibyte))
		require.Zero(t, f.refusedCount.Load())
		f.startRequests("storm", 1000, 0, waitWithoutSlot)
		require.Greater(t, f.refusedCount.Load(), int64(500))
	})
}

func TestAccountLeavesOptionalMemoryForOthers(t *testing.T) {
	runWithController(t, func(t *testing.T, f *fixture) {
		for _, byteCount := range []int64{3 * mebibyte, 3 * mebibyte / 4} {
			f.startRequests(fmt.Sprint(byteCount), 1, 0, func(ctx context.Context) error {
				readahead := NewReservation(ctx)
				assert.True(t, readahead.TryGrow(byteCount))
				assert.False(t, readahead.TryGrow(1))
				return stallTransfer(ctx)
			})
		}
	})
}

func BenchmarkSmallRequest(b *testing.B) {
	controller := New(testLimits)
	b.ReportAllocs()
	for b.Loop() {
		ctx, request := controller.StartRequest(b.Context(), nil, 1024)
		if Admit(ctx, "token") != nil || reserveBytes(ctx, 16<<10) != nil {
			b.Fatal("the request was refused")
		}
		request.Finish()
	}
}
