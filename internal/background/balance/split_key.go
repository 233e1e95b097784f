package balance

import (
	"slices"
	"strings"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const (
	// minSampleSize is the number of keys at which a sample is complete.
	minSampleSize = 48
	// minPartSampleSize is the number of keys that a part of a sample needs to be divided again.
	minPartSampleSize = 16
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

// chooseSplitKeys returns, in order, up to partCount-1 keys, each of which leaves at least minShare of the requests on both
// sides in both periods. It divides the part with most requests first.
func (s *keySamples) chooseSplitKeys(descriptor *shard.Descriptor, minShare float64, partCount int) (keys []shard.Key) {
	if len(s.older) == 0 {
		return nil
	}
	var growing []string
	if descriptor.Kind == shard.Namespace {
		growing = s.listGrowingDirectories()
	}
	for parts := []keySamples{*s}; len(parts) > 0 && len(keys)+1 < partCount; {
		slices.SortStableFunc(parts, func(a, b keySamples) int { return len(b.newer) - len(a.newer) })
		part := parts[0]
		if parts = parts[1:]; min(len(part.older), len(part.newer)) < minPartSampleSize {
			continue
		}
		if key := part.chooseSplitKey(descriptor, minShare*float64(len(s.newer))/float64(len(part.newer)), growing); key != "" {
			olderCount, _ := slices.BinarySearch(part.older, key)
			newerCount, _ := slices.BinarySearch(part.newer, key)
			keys, parts = append(keys, key), append(parts,
				keySamples{older: part.older[:olderCount], newer: part.newer[:newerCount]},
				keySamples{older: part.older[olderCount:], newer: part.newer[newerCount:]})
		}
	}
	slices.Sort(keys)
	return keys
}

// chooseSplitKey returns a key that has had minShare of the requests on each side in both periods, or the empty key.
// Of paths, it prefers the boundary between the highest directories, which lasts longest. It never divides one of the
// directories in growing: all of that load would soon be on the right again.
func (s *keySamples) chooseSplitKey(descriptor *shard.Descriptor, minShare float64, growing []string) (best shard.Key) {
	var bestDepth int
	var bestShare float64
	for index := 1; index < len(s.newer); index++ {
		key, directory := s.newer[index], ""
		if descriptor.Kind == shard.Namespace {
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

// findGrowingRange returns the names that will follow the newest one of a growing directory with most of the requests.
// They have the same text before their first digit, so names without a number, such as "latest", stay outside.
func (s *keySamples) findGrowingRange() (_ shard.KeyRange, exists bool) {
	if len(s.older) == 0 {
		return shard.KeyRange{}, false
	}
	for _, directory := range s.listGrowingDirectories() {
		middle := s.newer[len(s.newer)/2]
		name, isInside := strings.CutPrefix(string(truncateToChild(middle, findCommonDirectory(middle, shard.Key(directory)))), directory)
		offset := strings.IndexAny(name, "0123456789")
		if !isInside || offset < 0 || middle >= shard.Key(core.StripesPrefix) {
			continue
		}
		stem := shard.Key(directory + name[:offset])
		first, _ := slices.BinarySearch(s.newer, stem+"0")
		if end, _ := slices.BinarySearch(s.newer, stem+":"); 2*(end-first) > len(s.newer) { // The colon follows the digits.
			return shard.KeyRange{Start: s.newer[(first+end)/2], End: stem + ":"}, true
		}
	}
	return shard.KeyRange{}, false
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
