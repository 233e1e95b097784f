package balance

import (
	"slices"
	"strings"

	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const (
	// minSampleSize is the number of keys at which a sample is complete.
	minSampleSize = 48
	// minPartShare is the lowest share of the requests that a split leaves to each part.
	minPartShare = 1.0 / 8
	// minGrowthRun is the number of keys of a sample, all between two neighbors in an equally large earlier one, that
	// shows increasing names. A stable distribution has such a run at one position with a probability of 2^-16.
	minGrowthRun = 16
)

// keySamples holds the requested keys of two consecutive periods, each in order.
type keySamples struct {
	older, newer []shard.Key
	// pending is the incomplete sample of the next period.
	pending []shard.Key
}

func (s *keySamples) addKeys(keys []shard.Key) {
	if s.pending = append(s.pending, keys...); len(s.pending) >= minSampleSize {
		slices.Sort(s.pending)
		s.older, s.newer, s.pending = s.newer, s.pending, nil
	}
}

// chooseSplitKey returns a key that has had minShare of the requests on each side in both periods, or the empty key.
// Of paths, it prefers the boundary between the highest directories, which lasts longest. It never divides a directory
// with increasing names: all of that load would soon be on the right again.
func (s *keySamples) chooseSplitKey(descriptor *shard.Descriptor, minShare float64) (best shard.Key) {
	if len(s.older) == 0 {
		return ""
	}
	hasPaths := descriptor.Kind == shard.Namespace
	var growing []string
	if hasPaths {
		growing = s.listGrowingDirectories()
	}
	var bestDepth int
	var bestShare float64
	for index := 1; index < len(s.newer); index++ {
		key, directory := s.newer[index], ""
		if hasPaths {
			directory = findCommonDirectory(s.newer[index-1], key)
			key = truncateToChild(key, directory)
		}
		isGrowing := slices.ContainsFunc(growing, func(prefix string) bool { return strings.HasPrefix(directory, prefix) })
		share, depth := min(computeSmallerShare(s.older, key), computeSmallerShare(s.newer, key)), strings.Count(directory, "/")
		isBetter := best == "" || depth < bestDepth || depth == bestDepth && share > bestShare
		if isBetter && share >= max(minShare, minPartShare) && !isGrowing && isValidBoundary(descriptor, key) {
			best, bestDepth, bestShare = key, depth, share
		}
	}
	return best
}

// listGrowingDirectories returns the directories at whose end many keys of the newer sample follow one of the older. Such a
// run elsewhere is the requests of one job.
func (s *keySamples) listGrowingDirectories() (directories []string) {
	minRun := max(minGrowthRun, minGrowthRun*len(s.newer)/len(s.older))
	for index, key := range s.older {
		first, _ := slices.BinarySearch(s.newer, key+"\x00")
		end := len(s.newer)
		if index+1 < len(s.older) {
			end, _ = slices.BinarySearch(s.newer, s.older[index+1])
		}
		if end-first < min(minRun, len(s.newer)/2) {
			continue
		}
		directory := findCommonDirectory(key, s.newer[(first+end)/2]) // The ends of the run may be in other directories.
		isInside := func(key shard.Key) bool { return strings.HasPrefix(string(key), directory) }
		if float64(countFunc(s.older[index+1:], isInside)) < minPartShare*float64(countFunc(s.older, isInside)) {
			directories = append(directories, directory)
		}
	}
	return directories
}

// computeSmallerShare returns the fraction of keys on that side of boundary which has fewer.
func computeSmallerShare(keys []shard.Key, boundary shard.Key) float64 {
	leftCount, _ := slices.BinarySearch(keys, boundary)
	return float64(min(leftCount, len(keys)-leftCount)) / float64(len(keys))
}

// findCommonDirectory returns the longest common prefix that is empty or ends with a slash.
func findCommonDirectory(a, b shard.Key) string {
	length := 0
	for length < min(len(a), len(b)) && a[length] == b[length] {
		length++
	}
	return string(a[:strings.LastIndexByte(string(a[:length]), '/')+1])
}

// truncateToChild returns the file or the subdirectory of directory that holds key.
func truncateToChild(key shard.Key, directory string) shard.Key {
	if offset := strings.IndexByte(string(key[len(directory):]), '/'); offset >= 0 {
		return key[:len(directory)+offset+1]
	}
	return key
}
