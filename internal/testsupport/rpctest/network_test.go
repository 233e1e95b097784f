package rpctest

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/platform/rpc"
)

// recordingHandler collects the bytes of messages, echoes calls and sends one frame on a stream.
type recordingHandler struct{ received []byte }

func (h *recordingHandler) ServeMessage(message []byte) { h.received = append(h.received, message...) }

func (*recordingHandler) ServeCall(_ context.Context, request []byte) []byte { return request }

func (*recordingHandler) ServeStream(_ context.Context, stream rpc.FrameStream) {
	_ = stream.SendFrame(1, []byte("last"))
}

func TestFaultsDecideWhichMessagesArrive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, handler := NewNetwork(1), &recordingHandler{}
		client := network.NewTransport("a")
		network.Attach("b", handler)
		for index, step := range []struct {
			change   func()
			expected string
		}{
			{func() { network.SetBlocked("b", "a", true) }, "0"},
			{func() { network.SetBlocked("a", "b", true) }, ""},
			{network.Heal, "2"},
			{func() { network.Pause("b") }, ""},
			{func() { network.Resume("b") }, "34"},
			{func() { network.SetFaults(Faults{LossRate: 1}) }, ""},
			{func() { network.SetFaults(Faults{DuplicationRate: 1, MaxDelay: time.Second}) }, "66"},
			{func() { network.Detach("a") }, ""},
		} {
			handler.received = nil
			step.change()
			client.Send("b", []byte{byte('0' + index)})
			time.Sleep(time.Minute)
			synctest.Wait()
			require.Equal(t, step.expected, string(handler.received), "step %d", index)
		}
	})
}

func TestStreamDeliversItsFramesBeforeItEnds(t *testing.T) {
	network := NewNetwork(1)
	client := network.NewTransport("a")
	network.Attach("b", &recordingHandler{})
	stream, err := client.OpenStream(t.Context(), "b")
	require.NoError(t, err)
	_, payload, err := stream.ReceiveFrame(nil)
	require.NoError(t, err)
	require.Equal(t, "last", string(payload))
	_, _, err = stream.ReceiveFrame(nil)
	require.Error(t, err)

	network.Detach("b")
	_, err = client.Call(t.Context(), "b", nil)
	require.ErrorIs(t, err, rpc.ErrNotSent)
}
