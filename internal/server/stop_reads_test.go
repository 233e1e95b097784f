//go:build linux

package server

import (
	"net/http"
	"testing"
	"time"
)

func TestReadCountsAlthoughItsNodeStopsAfterIt(t *testing.T) {
	runPolicyTest(t, func(t *testing.T, f policyFixture) {
		f.root.requireSuccess("PUT /v1/retention?prefix=team/&max_age=30s&since_read=true", "")
		f.team.requireSuccess("PUT /v1/files/team/a", "1")
		f.Nodes[2].Drain(t.Context()) // so that the stop takes no time
		time.Sleep(14 * time.Second)
		f.team.requireSuccess("GET /team/a", "")
		stopGracefully(&Config{ShutdownTimeout: time.Minute}, f.Nodes[2], new(http.Server).Shutdown)
		f.StopNode(2)
		time.Sleep(29 * time.Second)
		f.root.requireSuccess("GET /team/a", "")
	})
}
