package testcluster

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

// WaitTimeout bounds every wait. It is the goal for convergence, and half of the promise.
const WaitTimeout = 5 * time.Minute

// WaitUntil repeats check until it returns nil. After WaitTimeout it fails the test.
func WaitUntil(t testing.TB, check func() error) {
	t.Helper()
	start := time.Now()
	for err := check(); err != nil; err = check() {
		if time.Since(start) > WaitTimeout {
			t.Fatalf("timeout after %s: %v", WaitTimeout, err)
		}
		time.Sleep(min(20*time.Millisecond+time.Since(start)/10, time.Second))
	}
}

// RunParallel calls run for each index below count, and returns the first error.
func RunParallel(count, concurrency int, run func(index int) error) error {
	var group errgroup.Group
	group.SetLimit(concurrency)
	for index := range count {
		group.Go(func() error { return run(index) })
	}
	return group.Wait()
}

// Checkf returns an error unless condition holds.
func Checkf(condition bool, format string, arguments ...any) error {
	if condition {
		return nil
	}
	return fmt.Errorf(format, arguments...)
}
