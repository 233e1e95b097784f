package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"sync/atomic"

	"github.com/minio/minio-go/v7"
)

// errDelayed accompanies the failure of a consumer that had to wait for a resumed read.
var errDelayed = errors.New("the target interrupted the read")

// classifyStoreError adds errDamaged to the failure of one object, but not to that of a target that is unreachable.
func classifyStoreError(err error) error {
	_, isFileError := errors.AsType[*fs.PathError](err)
	response, hasResponse := errors.AsType[minio.ErrorResponse](err)
	isRefusal := hasResponse && response.StatusCode <= http.StatusInternalServerError &&
		response.StatusCode != http.StatusTooManyRequests
	if isFileError || isRefusal || errors.Is(err, fs.ErrNotExist) || errors.Is(err, errInterrupted) {
		return fmt.Errorf("%w: %w", errDamaged, err)
	}
	return err
}

// objectReader records the failure of a read, which its consumer may report as another error.
type objectReader struct {
	object
	failure atomic.Pointer[error]
}

func (r *objectReader) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := r.object.ReadAt(buffer, offset)
	if err != nil && count < len(buffer) {
		r.failure.Store(&err)
	}
	return count, err
}

// useObject returns errDamaged if the store cannot read the object.
func useObject(ctx context.Context, store Store, name string, size int64, use func(io.Reader) error) error {
	opened, err := store.openObject(ctx, name)
	if err != nil {
		return classifyStoreError(err)
	}
	defer opened.Close()
	reader := &objectReader{object: opened}
	err = use(io.NewSectionReader(reader, 0, size))
	switch remote, isRemote := opened.(*s3Object); {
	case err == nil:
	case reader.failure.Load() != nil:
		return classifyStoreError(*reader.failure.Load())
	case isRemote && remote.wasInterrupted.Load():
		return fmt.Errorf("%w: %w", errDelayed, err)
	}
	return err
}
