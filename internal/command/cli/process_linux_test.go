//go:build !cgo

package cli

import (
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sys/unix"
)

func TestTimerSlackReachesEarlierAndLaterThreads(t *testing.T) {
	const threadCount = 4
	var locked, finished sync.WaitGroup
	raised := make(chan struct{})
	startThreads := func() {
		locked.Add(threadCount)
		for range threadCount {
			finished.Go(func() {
				runtime.LockOSThread()
				locked.Done()
				<-raised
				slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
				assert.NoError(t, err)
				assert.EqualValues(t, timerSlack, slack)
			})
		}
		locked.Wait()
	}
	startThreads()
	raiseTimerSlack()
	startThreads()
	close(raised)
	finished.Wait()
}
