package namespace

import (
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// ReadLinks returns up to limit links of one shard from the path first onward, hidden ones too, and
// the key at which to continue, or "" at the shard's end.
func ReadLinks(reader *shard.Reader, first shard.Key, limit int) (links []shard.Record[core.File], next shard.Key) {
	for row, value := range reader.Scan(shard.Row{Table: linkTable, Key: first}) {
		if len(links) == limit {
			return links, row.Key
		}
		link := shard.Record[core.File]{Row: row}
		reader.Decode(value, &link.Value)
		links = append(links, link)
	}
	return links, ""
}
