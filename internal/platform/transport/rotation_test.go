package transport

import (
	"context"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

var (
	nextSecret = strings.ToUpper(testSecret)
	// rotationSteps are the secrets of one node before, during and after a rotation.
	rotationSteps = []Secrets{{Current: testSecret}, {Current: testSecret, Next: nextSecret}, {Current: nextSecret}}
)

func TestPeersConnectOnlyIfTheyShareASecret(t *testing.T) {
	for clientStep, clientSecrets := range rotationSteps {
		for serverStep := range rotationSteps {
			_, server := startPair(t)
			for _, secrets := range rotationSteps[:serverStep+1] {
				require.NoError(t, server.setSecrets(secrets))
			}
			_, err := newTransport(t, Config{Secrets: clientSecrets}).Call(t.Context(), server.address, nil)
			if max(clientStep, serverStep)-min(clientStep, serverStep) == 2 {
				require.ErrorContains(t, err, errSecretMismatch.Error())
			} else {
				require.NoError(t, err, "client at step %d, server at step %d", clientStep, serverStep)
			}
		}
	}
}

// Each call and stream is in progress while the next step of the rotation, or a revocation, may happen.
func TestRotationFailsNoCallOrStream(t *testing.T) {
	for _, order := range []string{"cscs", "cssc", "sccs", "scsc"} {
		runOnPipes(t, func(t *testing.T, network *pipeNetwork, client *Transport, server *testServer) {
			transports, stepCounts := map[rune]*Transport{'c': client, 's': server.Transport}, map[rune]int{}
			requireTraffic := func(duration time.Duration) {
				for start := time.Now(); time.Since(start) < duration; {
					_, err := client.Call(t.Context(), server.address, nil)
					require.NoError(t, err, order)
					stream, err := client.OpenStream(t.Context(), server.address)
					require.NoError(t, err, order)
					time.Sleep(time.Second)
					requireEcho(t, stream, testEcho, []byte("data"))
					require.NoError(t, stream.Close())
					synctest.Wait()
				}
			}
			requireTraffic(time.Second)
			original := client.getLink(server.address)
			for _, end := range order {
				stepCounts[end]++
				require.NoError(t, transports[end].setSecrets(rotationSteps[stepCounts[end]]))
				requireTraffic(2 * RevocationDelay)
			}
			require.ErrorIs(t, context.Cause(original.ctx), errReplaced)
			dialCount := network.dialCount.Load()
			requireTraffic(RevocationDelay)
			require.Equal(t, dialCount, network.dialCount.Load(), "the client still redials")
			require.EqualValues(t, 2*2, network.openCount.Load(), "only one link and one stream connection remain")
		})
	}
}

func TestRemovedSecretLosesItsConnections(t *testing.T) {
	runOnPipes(t, func(t *testing.T, _ *pipeNetwork, client *Transport, server *testServer) {
		stream, err := client.OpenStream(t.Context(), server.address)
		require.NoError(t, err)
		for _, secrets := range rotationSteps {
			_, err = client.Call(t.Context(), server.address, nil)
			require.NoError(t, err)
			require.NoError(t, server.setSecrets(secrets))
		}
		time.Sleep(RevocationDelay - time.Second)
		requireEcho(t, stream, testEcho, []byte("data"))
		link := client.getLink(server.address)
		time.Sleep(2 * time.Second)
		require.Error(t, link.ctx.Err())
		require.Error(t, stream.SendFrame(testEcho, nil))
	})
}

func TestWatchedFileChangesOnlyThroughTheNextSecret(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, peers := t.TempDir()+"/secret", newTransport(t, Config{Secrets: rotationSteps[0]})
		writeFile := func(suffix, text string) []string {
			require.NoError(t, os.WriteFile(path+suffix, []byte(text), 0o600))
			time.Sleep(2 * secretPollInterval)
			return peers.ListSecretIDs()
		}
		original := writeFile("", testSecret)
		go peers.WatchSecretFile(t.Context(), path)
		require.Equal(t, original, writeFile("", nextSecret))
		require.Equal(t, original, writeFile("", ""))
		require.Equal(t, original, writeFile("", testSecret))
		require.Equal(t, original, writeFile(NextSecretSuffix, "short"))

		both := writeFile(NextSecretSuffix, "\ufeff"+nextSecret+"\r\n")
		require.Len(t, both, 2)
		require.Equal(t, original, both[1:])
		require.Equal(t, both[:1], writeFile("", nextSecret))
	})
}

func TestShortNextSecretIsRefused(t *testing.T) {
	_, err := New(Config{Secrets: Secrets{Current: testSecret, Next: "short"}})
	require.ErrorIs(t, err, core.ErrInvalid)
	require.ErrorContains(t, err, "next secret")
}
