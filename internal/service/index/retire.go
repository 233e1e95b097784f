package index

import (
	"context"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

//go:generate go tool msgp -file retire.go -o retire_gen.go -io=false -tests=false -unexported
//msgp:vartuple retiredNodes

// retiredNodes is the setting of an index shard: the nodes whose blobs no command may list anymore.
//
// A floor cannot stand in for it. A node that was paused while it was removed adopts the current
// epoch from its first message, and may seal a blob before it learns of its removal.
type retiredNodes struct {
	Nodes []core.NodeID
}

var retireCommand = fsm.NewCommand[retiredNodes, shard.Key](shard.Index, 40)

// RetireNodes keeps every index shard, permanently, from listing a further blob on one of nodes. It goes
// from left to right, because a merge keeps the setting of the left shard.
func (c *Client) RetireNodes(ctx context.Context, nodes []core.NodeID) (err error) {
	for header := (fsm.Header{}); ; {
		header.Key, err = retireCommand.Call(ctx, c.router, header, &retiredNodes{Nodes: nodes})
		if err != nil || header.Key == "" {
			return err
		}
	}
}

// applyRetire returns the start of the next shard.
func applyRetire(tx *fsm.Transaction, _ shard.Key, added *retiredNodes) (shard.Key, error) {
	var retired retiredNodes
	tx.GetSetting(&retired)
	nodes := slices.Concat(retired.Nodes, added.Nodes)
	slices.Sort(nodes)
	tx.SetSetting(&retiredNodes{Nodes: slices.Compact(nodes)})
	return tx.Descriptor().End, nil
}

// omitRetiredNodes returns those of locations that may be listed.
func omitRetiredNodes(reader *fsm.Reader, locations []core.Location) []core.Location {
	var retired retiredNodes
	reader.GetSetting(&retired)
	isRetired := func(location core.Location) bool { return slices.Contains(retired.Nodes, location.Node) }
	return slices.DeleteFunc(slices.Clone(locations), isRetired)
}
