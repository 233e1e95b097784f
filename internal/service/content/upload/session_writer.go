package upload

import (
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// sessionWriter is the blob of a session on its host. It pins the blob that it has sealed last. That blob is pending, and
// may be deleted two epochs later, while other hosts still have to pull their replicas from it.
type sessionWriter struct {
	*blob.Writer
	store *blob.Store
	// pinned is nil before the first seal.
	pinned *blob.Reader
}

func (r *receiver) createWriter(request *uploadRequest) (*sessionWriter, error) {
	if request.IsSmallContent {
		return &sessionWriter{Writer: r.Store.CreateResidentWriter(), store: r.Store}, nil
	}
	writer, err := r.Store.CreateWriter(request.ExpectedSize)
	if err != nil {
		return nil, err
	}
	if request.IsFragment {
		writer.RedirectToDisk(blobrpc.GetDiskPriority(!request.IsFromClient))
	}
	return &sessionWriter{Writer: writer, store: r.Store}, nil
}

// sealAndPin executes commandSeal or commandSealFragment.
func (w *sessionWriter) sealAndPin(command *uploadCommand) (epoch core.Epoch, err error) {
	if command.Kind == commandSealFragment {
		w.SetFragmentSaving(command.SavedBytes)
		epoch, err = w.SealFragment(command.Key, command.Digest, command.Size)
	} else {
		epoch, err = w.Seal(command.Key, command.Size)
	}
	if err != nil {
		return 0, err
	}
	w.releasePin()
	if w.pinned, err = w.store.OpenReader(command.Key); core.IsLost(err) { // No stored content is lost.
		err = blobrpc.NewUnavailableError(err)
	}
	return epoch, err
}

func (w *sessionWriter) releasePin() {
	if w.pinned != nil {
		w.pinned.Close()
	}
}

// Close removes the unsealed bytes, and releases the pin.
func (w *sessionWriter) Close() error {
	w.releasePin()
	return w.Writer.Close()
}
