//go:build linux && faultinject

package server

import "github.com/wutong-build/dedupvol/internal/faultinject"

func init() { openNode = faultinject.OpenNode }
