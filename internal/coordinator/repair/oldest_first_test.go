package repair_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

// The eighth host makes two generations of content due at once. Each of the first 4 index shards has more of them than
// its node converts at a time.
func TestOldestContentIsEncodedFirst(t *testing.T) {
	const generationSize, contentSize, generationGap = 200, 4 << 10, 5 * time.Minute
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 7, func(config *node.Config) { config.Blob.BlockSize = contentSize })
		member, random := cluster.Nodes[0], rand.NewChaCha8([32]byte{})
		var generations [2][]core.Fingerprint
		for generation := range generations {
			var puts []volume.BufferedPut
			for count := range generationSize {
				data := make([]byte, contentSize)
				_, _ = random.Read(data)
				puts = append(puts, volume.BufferedPut{Target: volume.Target{Path: core.Path(fmt.Sprint(generation, "/", count))}, Data: data})
				generations[generation] = append(generations[generation], sha256.Sum256(data))
			}
			for _, outcome := range member.Volume.PutAll(t.Context(), puts) {
				require.NoError(t, outcome.Err)
			}
			time.Sleep(generationGap)
		}
		countCoded := func(fingerprints []core.Fingerprint) (count int) {
			for _, answer := range index.NewClient(member.Router).LookupEach(t.Context(), fingerprints) {
				require.NoError(t, answer.Err)
				if answer.Entry.Encoding != nil {
					count++
				}
			}
			return count
		}

		cluster.Network.SetFaults(rpctest.Faults{MinDelay: 10 * time.Millisecond, MaxDelay: 10 * time.Millisecond})
		cluster.AddNode()
		for start := time.Now(); countCoded(generations[0]) < generationSize/3; {
			require.Less(t, time.Since(start), time.Minute)
		}
		require.Less(t, countCoded(generations[1]), generationSize/10)
	})
}
