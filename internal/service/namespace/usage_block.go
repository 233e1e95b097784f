package namespace

import (
	"iter"
	"strings"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// A scan makes blocks of blockRowCount links. One that grows beyond maxBlockRowCount is scanned again.
const (
	blockRowCount    = 256
	maxBlockRowCount = 2 * blockRowCount
)

// Add adds other to u.
func (u *Usage) Add(other Usage) {
	u.FileCount += other.FileCount
	u.LogicalBytes += other.LogicalBytes
}

// summary describes a set of links or, with negative counts, their removal.
type summary struct {
	Usage
	rowCount int
	// The remaining fields are bounds, which a removal does not tighten. A path's depth is its number of slashes.
	minDepth, maxDepth int
	maxModified        core.Timestamp
}

func countDepth(path core.Path) int { return strings.Count(string(path), "/") }

func summarizeLink(file *core.File) summary {
	depth := countDepth(file.Path)
	link := summary{rowCount: 1, minDepth: depth, maxDepth: depth, maxModified: file.Modified}
	if !file.Path.IsHidden() {
		link.Usage = Usage{FileCount: 1, LogicalBytes: file.Size}
	} else if _, _, isInRepository := file.Path.SplitRepository(); isInRepository && !isTemporary(file.Path, &file.Attributes) {
		link.LogicalBytes = file.Size
	}
	return link
}

func summarizeRemoval(file *core.File) summary {
	link := summarizeLink(file)
	return summary{Usage: Usage{FileCount: -link.FileCount, LogicalBytes: -link.LogicalBytes}, rowCount: -1}
}

func (s *summary) addSummary(other summary) {
	if s.rowCount == 0 {
		*s = other
		return
	}
	s.Add(other.Usage)
	s.rowCount += other.rowCount
	if other.rowCount > 0 {
		s.minDepth, s.maxDepth = min(s.minDepth, other.minDepth), max(s.maxDepth, other.maxDepth)
		s.maxModified = max(s.maxModified, other.maxModified)
	}
}

// block is the summary of the links in a range of keys.
type block struct {
	keyRange
	summary
}

func scanRange(reader *shard.Reader, keys keyRange) iter.Seq[*core.File] {
	return func(yield func(*core.File) bool) {
		var file core.File
		first, end := shard.Row{Table: linkTable, Key: keys.start}, shard.Row{Table: linkTable, Key: keys.end}
		for row, value := range reader.ScanUntil(first, end) {
			file = core.File{}
			reader.Decode(value, &file)
			if file.Path = core.Path(row.Key); !yield(&file) {
				return
			}
		}
	}
}

// scanBlocks reads the links in keys, and returns consecutive blocks that cover exactly that range.
func scanBlocks(reader *shard.Reader, keys keyRange) []block {
	var blocks []block
	current := block{keyRange: keys}
	for file := range scanRange(reader, keys) {
		if current.rowCount == blockRowCount {
			current.end = shard.Key(file.Path)
			blocks = append(blocks, current)
			current = block{keyRange: keyRange{current.end, keys.end}}
		}
		current.addSummary(summarizeLink(file))
	}
	return append(blocks, current)
}

// resizeBlocks divides the blocks that have grown too large, and joins neighbors that have shrunk.
func resizeBlocks(reader *shard.Reader, blocks []block) []block {
	resized := make([]block, 0, len(blocks)+1)
	for _, next := range blocks {
		switch last := len(resized) - 1; {
		case next.rowCount > maxBlockRowCount:
			resized = append(resized, scanBlocks(reader, next.keyRange)...)
		case last >= 0 && resized[last].rowCount+next.rowCount <= blockRowCount:
			resized[last].end = next.end
			resized[last].addSummary(next.summary)
		default:
			resized = append(resized, next)
		}
	}
	return resized
}
