package backup

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"fmt"
)

// segmentLength is the number of records in a full segment, and so the number that a run holds in memory.
const segmentLength = 10_000

// segmentWriter appends records to the segments and the counts of summary.
type segmentWriter struct {
	store   Store
	summary *Summary
	records []record
}

// addRecords skips empty records.
func (w *segmentWriter) addRecords(ctx context.Context, records []record) error {
	for _, r := range records {
		if r == (record{}) {
			continue
		}
		w.summary.addRecord(r)
		if w.records = append(w.records, r); len(w.records) == segmentLength {
			if err := w.flushSegment(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *segmentWriter) flushSegment(ctx context.Context) error {
	if len(w.records) == 0 {
		return nil
	}
	var buffer bytes.Buffer
	compressor := gzip.NewWriter(&buffer)
	encoder := json.NewEncoder(compressor)
	for _, r := range w.records {
		if err := encoder.Encode(r); err != nil {
			return err
		}
	}
	if err := compressor.Close(); err != nil {
		return err
	}
	w.summary.Segments, w.records = append(w.summary.Segments, describeBytes(buffer.Bytes())), nil
	return storeBytes(ctx, w.store, buffer.Bytes())
}

func readSegment(ctx context.Context, store Store, segment content) (records []record, _ error) {
	data, err := readVerified(ctx, store, segment)
	if err != nil {
		return nil, err
	}
	decompressor, err := gzip.NewReader(bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	for decoder := json.NewDecoder(decompressor); decoder.More(); {
		var r record
		if err := decoder.Decode(&r); err != nil || r == (record{}) || r.Tree != nil && r.Tree.Tree == nil {
			return nil, fmt.Errorf("%w: record %d of segment %s is invalid", errDamaged, len(records), segment.SHA256)
		}
		records = append(records, r)
	}
	return records, nil
}
