package namespace

import (
	"iter"
	"math"
	"strings"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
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
	u.TrashBytes += other.TrashBytes
	u.UploadBytes += other.UploadBytes
}

// summary describes a set of links and trashed links or, with negative counts, their removal.
type summary struct {
	Usage
	rowCount int
	// The remaining fields are bounds, which a removal does not tighten. A path's depth is its number of slashes.
	minDepth, maxDepth         int
	minCreated, maxCreated     core.Timestamp
	minLastWrite, maxLastWrite core.Timestamp
}

func countDepth(path core.Path) int { return strings.Count(string(path), "/") }

func summarizeLink(file *core.File) summary {
	depth, times := countDepth(file.Path), file.GetRetentionItem()
	link := summary{
		rowCount: 1, minDepth: depth, maxDepth: depth,
		minCreated: times.Created, maxCreated: times.Created, minLastWrite: times.LastWrite, maxLastWrite: times.LastWrite,
	}
	switch _, _, isInRepository := file.Path.SplitRepository(); {
	case core.IsDirectoryMarker(file.Path, file.Size):
	case !file.Path.IsHidden():
		link.Usage = Usage{FileCount: 1, LogicalBytes: file.GetTotalSize()}
	case HasUploadMark(file):
		link.UploadBytes = GetUploadSize(file)
	case isInRepository && !isTemporary(file.Path, &file.Attributes):
		link.LogicalBytes = file.Size
	}
	return link
}

func summarizeTrashed(file *core.File) summary {
	link := summarizeLink(file)
	link.Usage = Usage{TrashBytes: link.LogicalBytes}
	link.minCreated, link.maxCreated, link.minLastWrite, link.maxLastWrite = math.MaxInt64, 0, math.MaxInt64, 0
	return link
}

func summarizeRemoval(file *core.File) summary { return negateSummary(summarizeLink(file)) }
func summarizePurge(file *core.File) summary   { return negateSummary(summarizeTrashed(file)) }

func negateSummary(s summary) summary {
	return summary{rowCount: -s.rowCount, Usage: Usage{
		FileCount: -s.FileCount, LogicalBytes: -s.LogicalBytes, TrashBytes: -s.TrashBytes, UploadBytes: -s.UploadBytes,
	}}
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
		s.minCreated, s.maxCreated = min(s.minCreated, other.minCreated), max(s.maxCreated, other.maxCreated)
		s.minLastWrite, s.maxLastWrite = min(s.minLastWrite, other.minLastWrite), max(s.maxLastWrite, other.maxLastWrite)
	}
}

// block is the summary of the links in a range of keys.
type block struct {
	keyRange
	summary
}

func scanRange(reader *fsm.Reader, keys keyRange) iter.Seq[*core.File] {
	return func(yield func(*core.File) bool) {
		var file core.File
		first, end := fsm.Row{Table: linkTable, Key: keys.start}, fsm.Row{Table: linkTable, Key: keys.end}
		for row, value := range reader.ScanUntil(first, end) {
			file = core.File{}
			reader.Decode(value, &file)
			if file.Path = core.Path(row.Key); !yield(&file) {
				return
			}
		}
	}
}

func scanTrashRange(reader *fsm.Reader, keys keyRange) iter.Seq2[core.Path, summary] {
	return func(yield func(core.Path, summary) bool) {
		first, end := fsm.Row{Table: trashTable, Key: keys.start}, fsm.Row{Table: trashTable, Key: keys.end}
		for _, value := range reader.ScanUntil(first, end) {
			var trashed TrashedFile
			if reader.Decode(value, &trashed); !yield(trashed.File.Path, summarizeTrashed(&trashed.File)) {
				return
			}
		}
	}
}

// scanSummaries yields the summary of each link and each trashed link in keys, in path order.
func scanSummaries(reader *fsm.Reader, keys keyRange) iter.Seq2[core.Path, summary] {
	return func(yield func(core.Path, summary) bool) {
		pullTrashed, stop := iter.Pull2(scanTrashRange(reader, keys))
		defer stop()
		path, trashed, hasTrashed := pullTrashed()
		yieldTrashBefore := func(end core.Path) bool {
			for ; hasTrashed && path < end; path, trashed, hasTrashed = pullTrashed() {
				if !yield(path, trashed) {
					return false
				}
			}
			return true
		}
		for file := range scanRange(reader, keys) {
			if !yieldTrashBefore(file.Path) || !yield(file.Path, summarizeLink(file)) {
				return
			}
		}
		yieldTrashBefore(core.Path(keys.end))
	}
}

// scanBlocks reads the rows in keys, and returns consecutive blocks that cover exactly that range.
func scanBlocks(reader *fsm.Reader, keys keyRange) []block {
	var blocks []block
	current := block{keyRange: keys}
	var previous core.Path
	for path, row := range scanSummaries(reader, keys) {
		if current.rowCount >= blockRowCount && path != previous { // the versions of a path share a block
			current.end = shard.Key(path)
			blocks = append(blocks, current)
			current = block{keyRange: keyRange{current.end, keys.end}}
		}
		current.addSummary(row)
		previous = path
	}
	return append(blocks, current)
}

// resizeBlocks divides the blocks that have grown too large, and joins neighbors that have shrunk.
func resizeBlocks(reader *fsm.Reader, blocks []block) []block {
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
