package fsm

import (
	"context"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

//go:generate go tool msgp -file read_index.go -o read_index_gen.go -io=false -tests=false
//msgp:vartuple ReadIndexRequest ReadIndex

// ReadIndexRequest stands for ReadCount reads that wait at the follower on Node.
type ReadIndexRequest struct {
	Node      core.NodeID
	ReadCount int
}

// ReadIndex identifies the last entry that a leader has applied. As the result of a linearizable query, it is at least
// the entry of any write that was acknowledged or read before the query began.
type ReadIndex struct {
	Shard      shard.ID
	Generation uint64
	Applied    shard.Position
}

// NewReadIndexQuery returns the query on which follower reads depend.
func NewReadIndexQuery(kind shard.Kind) Query[ReadIndexRequest, ReadIndex] {
	return NewQuery[ReadIndexRequest, ReadIndex](kind, CodeReadIndex).RequireVersion(core.Version5)
}

func serveReadIndex(_ context.Context, reader *Reader, _ shard.Key, _ *ReadIndexRequest) (ReadIndex, error) {
	return ReadIndex{
		Shard:      reader.descriptor.ID,
		Generation: reader.descriptor.Generation,
		Applied:    reader.state.Applied,
	}, nil
}

// HasReached reports whether the replica has applied the entry of index. The generation tells a log that a forced
// recovery has replaced from its successor.
func (s *State) HasReached(index *ReadIndex) bool {
	return s.Descriptor.ID == index.Shard && s.Descriptor.Generation >= index.Generation &&
		s.Applied.Compare(index.Applied) >= 0
}

// AllowFollowerReads returns a query that the followers answer while the shard is hot. It stays linearizable, and its
// handler must depend only on the rows.
func (q Query[Request, Response]) AllowFollowerReads() Query[Request, Response] {
	q.allowsFollowerReads = true
	return q
}
