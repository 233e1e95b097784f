//go:build linux && faultinject

package server

import "github.com/wutong-build/dedupvol/internal/testsupport/faultinject"

func init() { openNode = faultinject.OpenNode }
