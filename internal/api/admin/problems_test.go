package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/core"
)

func TestFullHostsDoNotCountAsTakingData(t *testing.T) {
	for freeBytes, expected := range map[int64][]string{
		100: {"low_space", "too_few_hosts"}, 1 << 30: {"low_space"}, 1 << 39: nil,
	} {
		var builder statusBuilder
		for host, freeBytes := range map[string]int64{"a": 1 << 39, "b": freeBytes} {
			node := schema.Node{
				Host: host, Liveness: core.Alive.String(), Role: core.Active.String(), CapacityBytes: 1 << 40,
				FreeBytes: freeBytes,
			}
			builder.Nodes = append(builder.Nodes, node)
		}
		builder.diagnoseProblems()
		var codes []string
		for _, problem := range builder.Problems {
			codes = append(codes, problem.Code)
		}
		require.Equal(t, expected, codes)
	}
}
