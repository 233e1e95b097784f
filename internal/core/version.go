package core

import (
	"runtime/debug"
	"sync"
)

// GetVersion returns the module version of this binary. For a build from a checkout, it names the commit.
var GetVersion = sync.OnceValue(func() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "unknown"
})
