package index

import (
	"context"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// RecordMD5 stores the MD5 of some content in its entry, if that exists.
func (c *Client) RecordMD5(ctx context.Context, fingerprint core.Fingerprint, md5 core.MD5) error {
	return c.sendMD5(ctx, fingerprint, &recordMD5Request{MD5: md5})
}

// RecordMD5Progress stores the state of an interrupted computation of an MD5, for the next to resume.
func (c *Client) RecordMD5Progress(ctx context.Context, fingerprint core.Fingerprint, progress MD5Progress) error {
	return c.sendMD5(ctx, fingerprint, &recordMD5Request{Progress: progress})
}

func (c *Client) sendMD5(ctx context.Context, fingerprint core.Fingerprint, request *recordMD5Request) error {
	_, err := recordMD5Command.Call(ctx, c.router, fsm.Header{Key: EncodeKey(fingerprint)}, request)
	return err
}

// applyRecordMD5 needs no command ID. The request follows from the bytes alone, so it is also true
// of an entry that was reclaimed and created again.
func applyRecordMD5(tx *fsm.Transaction, key shard.Key, request *recordMD5Request) (codec.Empty, error) {
	entry, exists := getEntry(&tx.Reader, key)
	isAdvance := !request.MD5.IsZero() || request.Progress.Offset > entry.MD5Progress.Offset
	if exists && entry.MD5.IsZero() && isAdvance {
		entry.MD5, entry.MD5Progress = request.MD5, request.Progress
		setEntry(tx, key, &entry)
	}
	return codec.Empty{}, nil
}
