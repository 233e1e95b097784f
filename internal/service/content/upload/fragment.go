package upload

import (
	"context"
	"crypto/sha256"
	"fmt"
	"hash"
	"math"

	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/pacing"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
	"github.com/wutong-build/dedupvol/internal/service/content/buffer"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/erasure"
)

// FragmentWriter streams some fragments of one encoding to their hosts. None of its errors is a loss of content.
type FragmentWriter struct {
	fragmentCount int
	uploads       []*fragmentUpload
}

type fragmentUpload struct {
	fragment int
	node     core.NodeID
	digest   hash.Hash
	session  *session
	epoch    core.Epoch
}

// OpenFragmentWriter starts a fragment of about size bytes on each nonzero node of targets. The caller
// must close the result.
func (u *Uploader) OpenFragmentWriter(
	ctx context.Context, targets []core.NodeID, contentSize, size int64,
) (*FragmentWriter, error) {
	w := &FragmentWriter{fragmentCount: len(targets)}
	request := uploadRequest{ExpectedSize: size, IsFragment: true, IsSmallContent: u.IsSmall(contentSize)}
	for fragment, node := range targets {
		if node != 0 {
			w.uploads = append(w.uploads, &fragmentUpload{fragment: fragment, node: node, digest: sha256.New()})
		}
	}
	ctx, cancel := context.WithTimeout(ctx, blobrpc.ProgressTimeout)
	defer cancel()
	err := w.forEachUpload(func(upload *fragmentUpload) (err error) {
		upload.session, err = u.startSession(ctx, upload.node, request)
		if err != nil {
			u.Peers.RecordFailure(upload.node, err)
		}
		return err
	})
	if err != nil {
		w.Close()
		return nil, err
	}
	return w, nil
}

func (w *FragmentWriter) forEachUpload(run func(*fragmentUpload) error) error {
	var group errgroup.Group
	for _, upload := range w.uploads {
		group.Go(func() error {
			if err := run(upload); err != nil {
				return fmt.Errorf("write fragment %d to node %s: %w", upload.fragment, upload.node, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// AppendCells appends cells[fragment] to each fragment. After a success it no longer uses cells.
func (w *FragmentWriter) AppendCells(ctx context.Context, cells [][]byte, schedule *pacing.Schedule) error {
	return w.forEachUpload(func(upload *fragmentUpload) error {
		schedule.WaitForStart(ctx)
		cell := cells[upload.fragment]
		upload.digest.Write(cell)
		command := uploadCommand{
			Kind: commandAppend, Checkpoint: blob.GetCheckpoint(upload.digest), Size: int64(len(cell)), IsNew: true,
		}
		_, err := upload.session.callOperation(ctx, operation{command: command, block: &buffer.Buffer{Data: cell}})
		return err
	})
}

// SealFragments makes the fragments durable as pending blobs with new IDs. It returns their
// locations by fragment index, and their lowest epoch.
func (w *FragmentWriter) SealFragments(
	ctx context.Context, content core.Content, layout erasure.Layout,
) ([]core.Location, core.Epoch, error) {
	locations := make([]core.Location, w.fragmentCount)
	err := w.forEachUpload(func(upload *fragmentUpload) (err error) {
		digest := core.Fingerprint(upload.digest.Sum(nil))
		command := uploadCommand{
			Kind:       commandSealFragment,
			Key:        blob.Key{Fingerprint: content.Fingerprint, ID: blob.NewFragmentID(digest)},
			Size:       layout.GetFragmentSize(),
			SavedBytes: max(content.Size-layout.StoredSize, 0) / int64(layout.DataCount),
			Digest:     digest,
		}
		locations[upload.fragment] = core.Location{Node: upload.node, Blob: command.Key.ID}
		upload.epoch, err = upload.session.callCommand(ctx, command)
		return err
	})
	epoch := core.Epoch(math.MaxUint64)
	for _, upload := range w.uploads {
		epoch = min(epoch, upload.epoch)
	}
	return locations, epoch, err
}

// Close starts the removal of the unsealed bytes on all hosts. Sealed fragments remain.
func (w *FragmentWriter) Close() {
	for _, upload := range w.uploads {
		if upload.session != nil {
			upload.session.close()
		}
	}
}
