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
//msgp:ignore marginCollector marginCall

const (
	// fullMargin is the number of failures that content below a mark has tolerated.
	fullMargin = 2
	// maxExceptionCount bounds a complete report.
	maxExceptionCount = 4096
	// marginCollectionTimeout bounds the delay of a save by an unavailable shard.
	marginCollectionTimeout = 2 * time.Second
)

var (
	marginPageQuery   = fsm.NewQuery[marginRequest, marginPage](shard.Index, 106).RequireVersion(core.Version5)
	marginReportQuery = fsm.NewQuery[marginRequest, MarginReport](shard.Index, 107).AllowStale().RequireVersion(core.Version5)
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
// the nodes Impaired. It also names what repair has found to be lost, so that a save restores it.
type MarginReport struct {
	Impaired   []core.NodeID
	Exceptions []core.Fingerprint
	// IsComplete is false if a shard has not answered, or if there are too many exceptions.
	IsComplete bool
	// Age is the time from the start of the collection to the answer.
	Age time.Duration
}

// Covers reports whether r counts each of impaired as lost.
func (r *MarginReport) Covers(impaired []core.NodeID) bool {
	return !slices.ContainsFunc(impaired, func(node core.NodeID) bool { return !slices.Contains(r.Impaired, node) })
}

// GetMarginReport returns a report that covers impaired, and whose collection has begun within about an epoch.
func (c *Client) GetMarginReport(ctx context.Context, impaired []core.NodeID) (MarginReport, error) {
	return marginReportQuery.Call(ctx, c.router, fsm.Header{}, &marginRequest{Impaired: impaired})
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
		removed := c.GetTopology().ListNodes(func(member core.Member) bool { return member.Role == core.Removed })
		page := findExceptions(reader, start, slices.Concat(request.Impaired, removed))
		for lost := range c.LostContents {
			if key := EncodeKey(lost); key >= start && (page.End == "" || key < page.End) && len(page.Exceptions) <= maxExceptionCount {
				page.Exceptions = append(page.Exceptions, lost)
			}
		}
		slices.SortFunc(page.Exceptions, func(a, b core.Fingerprint) int { return bytes.Compare(a[:], b[:]) })
		return page, nil
	})
	collector := &marginCollector{requests: make(chan marginCall)}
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

// marginCollector lets all requests share the collections of the first shard's leader.
type marginCollector struct {
	requests chan marginCall
}

type marginCall struct {
	impaired []core.NodeID
	// report has a buffer of one.
	report chan MarginReport
}

func (c *marginCollector) serveReport(
	ctx context.Context, _ *fsm.Reader, _ shard.Key, request *marginRequest,
) (MarginReport, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*marginCollectionTimeout)
	defer cancel()
	call := marginCall{impaired: request.Impaired, report: make(chan MarginReport, 1)}
	select {
	case c.requests <- call:
		return <-call.report, nil
	case <-ctx.Done():
		return MarginReport{Impaired: request.Impaired}, nil
	}
}

// runCollections is the task that collects a report once an epoch, and for each newly impaired node, but only on request.
func (c *marginCollector) runCollections(ctx context.Context, leader *multiraft.Leader) {
	if leader.GetStatus().Descriptor.Start != "" {
		return
	}
	var report MarginReport
	var startedAt time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case call := <-c.requests:
			if time.Since(startedAt) >= leader.Router().Endpoint().Epochs().Interval() {
				startedAt, report = time.Now(), collectReport(ctx, leader, call.impaired)
			} else if !report.Covers(call.impaired) {
				impaired := slices.Compact(slices.Sorted(slices.Values(slices.Concat(report.Impaired, call.impaired))))
				startedAt, report = time.Now(), collectReport(ctx, leader, impaired)
			}
			report.Age = time.Since(startedAt)
			call.report <- report
		}
	}
}

func collectReport(ctx context.Context, leader *multiraft.Leader, impaired []core.NodeID) MarginReport {
	ctx, cancel := context.WithTimeout(ctx, marginCollectionTimeout)
	defer cancel()
	getEnd := func(page marginPage) shard.Key { return page.End }
	calls, err := marginPageQuery.CallAllShards(ctx, leader.Router(), marginRequest{Impaired: impaired}, getEnd)
	report := MarginReport{Impaired: impaired, IsComplete: err == nil}
	for _, call := range calls {
		if report.Exceptions = append(report.Exceptions, call.Response.Exceptions...); len(report.Exceptions) > maxExceptionCount {
			return MarginReport{Impaired: impaired}
		}
	}
	return report
}
