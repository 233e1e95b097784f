package faultinject

import (
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/testsupport/formats"
)

// inspectMessages makes the process panic if it encodes anything of core.MaxVersion before directory has that format.
func inspectMessages(directory string) {
	var isFinalized atomic.Bool
	codec.Inspector = func(message codec.Message) {
		if isFinalized.Load() {
			return
		}
		if violation := formats.CheckReleased(message); violation != nil {
			format, _ := os.ReadFile(filepath.Join(directory, "FORMAT")) // A missing file is not finalized.
			if string(format) != fmt.Sprintf("dedupvol data format %d\n", core.MaxVersion) {
				panic(fmt.Sprintf("ungated change: %v", violation))
			}
			isFinalized.Store(true)
		}
	}
}
