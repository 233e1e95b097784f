package repair

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

func newCandidate(name byte, node core.NodeID, extent uint64, offset int64) candidate {
	return candidate{
		fingerprint: core.Fingerprint{name}, tolerance: 2, refCount: 1, fragmentSize: 10,
		anchor: core.Location{Node: node}, position: blob.Position{Disk: 1, Extent: extent, Offset: offset},
	}
}

// listBatchNames shuffles candidates, and returns the first byte of each fingerprint of each batch.
func listBatchNames(candidates []candidate, maxBytes int64) (names []string) {
	rand.Shuffle(len(candidates), func(a, b int) { candidates[a], candidates[b] = candidates[b], candidates[a] })
	for _, current := range groupIntoBatches(candidates, maxBytes) {
		var name []byte
		for _, content := range current.candidates {
			name = append(name, content.fingerprint[0])
		}
		names = append(names, string(name))
	}
	return names
}

func TestBatchesFollowTheExtentsOfTheirAnchor(t *testing.T) {
	candidates := []candidate{
		newCandidate('a', 1, 7, 0), newCandidate('b', 1, 7, 10), newCandidate('c', 1, 7, 20),
		newCandidate('d', 1, 7, 30),
		newCandidate('e', 1, 8, 0), newCandidate('f', 1, 8, 10),
		newCandidate('g', 2, 8, 20),
		newCandidate('h', 2, 0, 0), newCandidate('i', 2, 0, 0), // in files, or their positions are unknown
	}
	require.ElementsMatch(t, []string{"abc", "d", "ef", "g", "h", "i"}, listBatchNames(candidates, 30))
}

func TestRiskAndRefsPrecedePositions(t *testing.T) {
	candidates := []candidate{
		newCandidate('a', 1, 7, 0), newCandidate('b', 1, 7, 10), newCandidate('c', 1, 7, 20),
		newCandidate('d', 1, 8, 0), newCandidate('e', 1, 8, 10), newCandidate('f', 0, 0, 0),
	}
	candidates[1].tolerance = 1
	candidates[4].refCount, candidates[5].refCount = 100, 50
	require.Equal(t, []string{"b", "de", "f", "ac"}, listBatchNames(candidates, 100))
}
