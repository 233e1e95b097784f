package blob

import (
	"cmp"

	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

// Position is where a blob's bytes are. Reading blobs in the order of their positions takes the fewest seeks.
type Position struct {
	// Disk is zero for Config.Directory.
	Disk disk.ID
	// Extent is zero for a blob that has its own file.
	Extent uint64
	Offset int64
}

// Compare orders positions by disk, extent and offset.
func (p Position) Compare(other Position) int {
	return cmp.Or(
		cmp.Compare(p.Disk, other.Disk),
		cmp.Compare(p.Extent, other.Extent),
		cmp.Compare(p.Offset, other.Offset),
	)
}

func (r record) getPosition() Position {
	return Position{Disk: r.Disk, Extent: r.Extent, Offset: r.Offset}
}

// GetPosition reads only the catalog, and returns zero for an unknown blob. The blob may move at any time.
func (c *catalog) GetPosition(key Key) (Position, error) {
	row, _, err := c.getRecord(key)
	return row.getPosition(), err
}
