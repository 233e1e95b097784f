//go:build !cgo

package cli

import (
	"reflect"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/prometheus/procfs"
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

func TestExecutableMappingsCoverTheCodeAndNoVariable(t *testing.T) {
	isCovered := func(pointer any) bool {
		address := reflect.ValueOf(pointer).Pointer()
		return slices.ContainsFunc(listExecutableMappings(), func(mapping *procfs.ProcMap) bool {
			return mapping.StartAddr <= address && address < mapping.EndAddr
		})
	}
	assert.True(t, isCovered(mapExecutableHuge))
	assert.False(t, isCovered(&cacheBytes))
	assert.False(t, isCovered(t))
}
