package multiraft

import (
	"slices"

	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// Retained rows are those of Machine.RetainedTables and the results of idempotency keys. They outlive their keys' rows
// in the primary table, by days or more. No counter includes them, so a leader counts them by a scan.

// splitSampleCount is about the number of keys among which FindRetainedMedianKey chooses.
const splitSampleCount = 1024

// CountRetainedRows returns the number of the shard's retained rows, or limit if that is lower.
func (l *Leader) CountRetainedRows(limit int64) (rowCount int64, err error) {
	err = l.Read(func(reader *fsm.Reader) {
		for range l.replica.machine.ScanRetainedKeys(reader) {
			if rowCount++; rowCount >= limit {
				return
			}
		}
	})
	return rowCount, err
}

// visitRowCounts passes the key and the Counters.Rows of each primary row to visit, and the key of each retained row.
func (l *Leader) visitRowCounts(visit func(key shard.Key, rowCount int64)) error {
	machine := l.replica.machine
	return l.Read(func(reader *fsm.Reader) {
		for row, value := range reader.Scan(fsm.Row{Table: machine.PrimaryTable}) {
			visit(row.Key, machine.Measure(reader, row.Key, value).Rows)
		}
		for key := range machine.ScanRetainedKeys(reader) {
			visit(key, 1)
		}
	})
}

// FindRetainedMedianKey is FindMedianKey for the primary and the retained rows together, of which the shard has about
// expectedCount. Those are not in key order, so it samples keys in one scan and counts the rows between them in another.
func (l *Leader) FindRetainedMedianKey(expectedCount, minRowCount int64) (shard.Key, error) {
	samples, interval := []shard.Key{""}, max(expectedCount/splitSampleCount, 1)
	var unsampledCount, totalCount int64
	err := l.visitRowCounts(func(key shard.Key, rowCount int64) {
		if unsampledCount += rowCount; unsampledCount >= interval {
			samples, unsampledCount = append(samples, key), 0
		}
	})
	if err != nil {
		return "", err
	}
	slices.Sort(samples)
	samples = slices.Compact(samples)
	rowCounts := make([]int64, len(samples)) // from each sample up to the next
	err = l.visitRowCounts(func(key shard.Key, rowCount int64) {
		index, isSample := slices.BinarySearch(samples, key)
		if !isSample {
			index--
		}
		rowCounts[index] += rowCount
		totalCount += rowCount
	})
	var median shard.Key
	var leftCount int64
	for index, key := range samples {
		if smallerCount := min(leftCount, totalCount-leftCount); smallerCount > minRowCount {
			median, minRowCount = key, smallerCount
		}
		leftCount += rowCounts[index]
	}
	return median, err
}
