package bench

import (
	"fmt"
	"io/fs"
	"math/bits"
)

const (
	maxCorpusSize = 8 << 30
	// Every stampInterval bytes, a file has stampSize unique ones. Stores that deduplicate blocks
	// therefore see new content too.
	stampInterval = 64 << 10
	stampSize     = 16
	// goldenRatioStep is 2^64 divided by the golden ratio. Its multiples cover a range evenly.
	goldenRatioStep = 0x9e3779b97f4a7c15
)

// Corpus is the concatenation of some real files. Generated files are cut from it, and wrap around at its end.
type Corpus []byte

// LoadCorpus reads all regular files of directory into memory, in lexical order.
func LoadCorpus(directory fs.FS) (Corpus, error) {
	paths, size, err := listCorpusFiles(directory)
	if err != nil {
		return nil, err
	}
	if size == 0 || size > maxCorpusSize {
		return nil, fmt.Errorf("found %d bytes in regular files, expected 1 to %d", size, int64(maxCorpusSize))
	}
	corpus := make(Corpus, 0, size)
	for _, path := range paths {
		data, err := fs.ReadFile(directory, path)
		if err != nil {
			return nil, err
		}
		corpus = append(corpus, data...)
	}
	return corpus, nil
}

// listCorpusFiles stops once size exceeds maxCorpusSize.
func listCorpusFiles(directory fs.FS) (paths []string, size int64, err error) {
	err = fs.WalkDir(directory, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		paths, size = append(paths, path), size+info.Size()
		if size > maxCorpusSize {
			return fs.SkipAll
		}
		return nil
	})
	return paths, size, err
}

// corpusReader is one file of a Corpus, whose stamps are the bytes of a key stream.
type corpusReader struct {
	corpus Corpus
	stamps keyStreamReader
}

func (r corpusReader) ReadAt(buffer []byte, offset int64) (int, error) {
	start, _ := bits.Mul64(r.stamps.contentID*goldenRatioStep, uint64(len(r.corpus)))
	count := copy(buffer, r.corpus[(int64(start)+offset)%int64(len(r.corpus)):])
	for count < len(buffer) {
		count += copy(buffer[count:], r.corpus)
	}
	end := offset + int64(count)
	for stamp := offset - offset%stampInterval; stamp < end; stamp += stampInterval {
		if first, last := max(stamp, offset), min(stamp+stampSize, end); first < last {
			_, _ = r.stamps.ReadAt(buffer[first-offset:last-offset], first) // It cannot fail.
		}
	}
	return count, nil
}
