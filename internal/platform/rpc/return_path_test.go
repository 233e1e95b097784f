package rpc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
)

// pathRecorder records the path of each message, which is nil for Send.
type pathRecorder struct {
	Transport
	core.Membership
	paths []ReturnPath
}

func (r *pathRecorder) GetMember(core.NodeID) (core.Member, bool) {
	return core.Member{Address: "peer"}, true
}

func (r *pathRecorder) Send(string, []byte) { r.paths = append(r.paths, nil) }

func (r *pathRecorder) Reply(_ string, path ReturnPath, _ []byte) { r.paths = append(r.paths, path) }

func TestReplyTakesTheLastAcceptedPathFromVersion5(t *testing.T) {
	const peer core.NodeID = 2
	recorder, note := &pathRecorder{}, NewOneWay[codec.Empty]("note")
	endpoint := NewEndpoint(1, recorder, recorder, core.NewEpochClock(time.Second))
	endpoint.SetCluster(testCluster)
	endpoint.SetVersions(core.NewVersionGate(core.Version4, func(_, _ core.ClusterVersion) error { return nil }))
	note.Handle(endpoint, func(Process, *codec.Empty) {})
	receiveAndReply := func(version core.ClusterVersion, incarnation Incarnation, path ReturnPath) {
		header := requestHeader{
			Version: version, MaxVersion: core.Version5, Cluster: testCluster, From: peer, Incarnation: incarnation, Method: note.name,
		}
		endpoint.ServeMessageWithPath(encodeFrame(&header, &codec.Empty{}), path)
		note.Reply(endpoint, peer, &codec.Empty{})
	}
	receiveAndReply(core.Version4, 2, "first")
	receiveAndReply(core.Version5, 2, "second")
	receiveAndReply(core.Version5, 1, "superseded process")
	receiveAndReply(core.Version5, 2, nil)
	require.Equal(t, []ReturnPath{nil, "second", "second", "second"}, recorder.paths)
}
