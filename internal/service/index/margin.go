package index

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// The margin report lets the save of a tree skip the probes below a marked subtree. See docs/internals/trees.md.

//go:generate go tool msgp -file margin.go -o margin_gen.go -io=false -tests=false -unexported
//msgp:vartuple marginRequest marginPage MarginReport

const (
	// fullMargin is the number of failures that content below a mark has tolerated.
	fullMargin = 2
	// maxExceptionCount bounds a complete report.
	maxExceptionCount = 4096
)

var (
	marginPageQuery   = fsm.NewQuery[marginRequest, marginPage](shard.Index, 106).RequireVersion(core.Version5)
	marginReportQuery = fsm.NewQuery[codec.Empty, MarginReport](shard.Index, 107).AllowStale().RequireVersion(core.Version5)
)

type marginRequest struct {
	Impaired []core.NodeID
}

// marginPage covers the keys from that of its query up to End, which is "" after the last shard.
type marginPage struct {
	Exceptions []core.Fingerprint
	End        shard.Key
}

// MarginReport names the content that has had the full margin, and that may not survive the loss of one host besides
// the impaired nodes. It also names what repair has found to be lost, so that a save restores it.
type MarginReport struct {
	Exceptions []core.Fingerprint
	// IsComplete is false if a shard has not answered, or if there are too many exceptions.
	IsComplete bool
	// Age is the time from the start of the collection to the answer.
	Age time.Duration
}

// GetMarginReport returns a report whose collection has begun within about an epoch. Each node that it does not count as
// impaired has answered a ping that was sent during this call.
func (c *Client) GetMarginReport(ctx context.Context) (MarginReport, error) {
	ctx, cancel := context.WithTimeout(ctx, marginReportTimeout)
	defer cancel()
	return marginReportQuery.Call(ctx, c.router, fsm.Header{}, &codec.Empty{})
}

func hasFullMargin(content core.Content) bool { return content.GetScheme().ParityCount >= fullMargin }

// updateDegradedRow follows a change of an entry's blobs from before to after. A row stays if a Commit restores the
// margin, and is then no exception.
func updateDegradedRow(tx *fsm.Transaction, key shard.Key, before, after core.Content) {
	if hasFullMargin(after) && !hasFullMargin(before) {
		deleteDegradedRow(tx, key)
	} else if hasFullMargin(before) && !hasFullMargin(after) && tx.Version() >= core.Version5 {
		tx.Set(fsm.Row{Table: degradedTable, Key: key}, &codec.Empty{})
	}
}

func deleteDegradedRow(tx *fsm.Transaction, key shard.Key) {
	if row := (fsm.Row{Table: degradedTable, Key: key}); tx.Has(row) {
		tx.Delete(row)
	}
}

// handleMargins registers the queries, and returns the task that the collection needs.
func (c MachineConfig) handleMargins(machine *fsm.Machine) multiraft.Task {
	marginPageQuery.Handle(machine, func(
		_ context.Context, reader *fsm.Reader, start shard.Key, request *marginRequest,
	) (marginPage, error) {
		page := findExceptions(reader, start, slices.Clone(request.Impaired))
		for lost := range c.LostContents {
			if key := EncodeKey(lost); key >= start && (page.End == "" || key < page.End) && len(page.Exceptions) <= maxExceptionCount {
				page.Exceptions = append(page.Exceptions, lost)
			}
		}
		slices.SortFunc(page.Exceptions, func(a, b core.Fingerprint) int { return bytes.Compare(a[:], b[:]) })
		return page, nil
	})
	collector := &marginCollector{getTopology: c.GetTopology, requests: make(chan chan MarginReport)}
	marginReportQuery.Handle(machine, collector.serveReport)
	return collector.runCollections
}

// findExceptions scans the blobs of impaired only if the shard lists two of those nodes.
func findExceptions(reader *fsm.Reader, start shard.Key, impaired []core.NodeID) marginPage {
	impaired = slices.DeleteFunc(impaired, func(node core.NodeID) bool { return !ListsNode(reader, node) })
	sources := []weightedSource{{reader.Scan(fsm.Row{Table: degradedTable, Key: start}), fullMargin}}
	if len(impaired) >= fullMargin {
		for _, node := range impaired {
			sources = append(sources, weightedSource{scanNodeRowsFrom(reader, node, start), 1})
		}
	}
	candidates, end := selectKeysByWeight(reader, start, sources, fullMargin-1)
	page := marginPage{End: end}
	for _, key := range candidates {
		if isException(reader, key, impaired) {
			page.Exceptions = append(page.Exceptions, DecodeKey(key))
		}
		if len(page.Exceptions) > maxExceptionCount {
			page.End = reader.Descriptor().End
			break
		}
	}
	return page
}

func isException(reader *fsm.Reader, key shard.Key, impaired []core.NodeID) bool {
	entry, exists := getEntry(reader, key)
	content := entry.ToContent(DecodeKey(key))
	if !exists || !hasFullMargin(content) {
		return reader.Has(fsm.Row{Table: degradedTable, Key: key})
	}
	counted, toleratedCount := content.Replicas, content.GetScheme().ParityCount
	if content.Encoding != nil {
		counted = content.Encoding.Fragments
	}
	for _, location := range counted {
		if slices.Contains(impaired, location.Node) {
			toleratedCount--
		}
	}
	return toleratedCount < 1
}
