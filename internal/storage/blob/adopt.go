package blob

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
)

const adoptionRetryDelay = 10 * time.Second

// WaitForAdoption returns once the catalog has every blob that was on the disk at Open. Those that it
// lacked are pending, with UnknownEpoch.
func (s *Store) WaitForAdoption(ctx context.Context) error {
	for _, adopted := range []chan struct{}{s.filesAdopted, s.segmentsAdopted} {
		select {
		case <-adopted:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// retryAdoption repeats step until it succeeds. It returns false if ctx ends first.
func (s *Store) retryAdoption(ctx context.Context, step func() error) bool {
	for ctx.Err() == nil {
		err := step()
		if err == nil {
			return true
		}
		if ctx.Err() == nil {
			s.config.Logger.Warn("search for blobs without a catalog row failed", "error", err)
		}
		core.Sleep(ctx, adoptionRetryDelay)
	}
	return false
}

// adoptFiles catalogs the large blobs that have no row. It runs after every start, because a seal
// leaves no other evidence that the catalog has lost its row.
func (s *Store) adoptFiles(ctx context.Context) {
	for _, directory := range listFileDirectories() {
		if !s.retryAdoption(ctx, func() error { return s.adoptDirectory(ctx, directory) }) {
			return
		}
	}
	close(s.filesAdopted)
}

func (s *Store) adoptDirectory(ctx context.Context, directory string) error {
	names, err := s.fs.List(s.joinPath(directory, ""))
	if err != nil {
		return err
	}
	slices.Sort(names) // the order of the catalog, whose blocks are then read once
	for _, name := range names {
		if key, ok := s.parseFileName(directory, name); ok {
			if _, _, err := s.findRecord(key); err != nil || ctx.Err() != nil {
				return errors.Join(err, ctx.Err())
			}
		}
	}
	return nil
}

// findRecord is getRecord, but adopts the file of key if adoptFiles has not reached it yet.
func (s *Store) findRecord(key Key) (row record, exists bool, err error) {
	isComplete := isClosed(s.filesAdopted)
	if row, exists, err = s.getRecord(key); exists || isComplete || err != nil {
		return row, exists, err
	}
	if err := s.adoptFile(key); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return row, false, err
	}
	return s.getRecord(key)
}

func (s *Store) adoptFile(key Key) error {
	adopted, err := s.describeFile(key)
	if err != nil {
		return err
	}
	return s.updateCatalog(func(t *transaction) error {
		if _, exists, err := s.getRecord(key); exists || err != nil || s.changingBlobs.contains(key) {
			return err
		}
		// A Delete may have finished since the file was read.
		if _, err := s.fs.Stat(s.getFilePath(key)); err != nil {
			return err
		}
		coverage.Mark("blob file adopted")
		t.replaceRecord(key, nil, &adopted)
		return nil
	})
}

// describeFile returns the row with which the file of key is adopted.
func (s *Store) describeFile(key Key) (record, error) {
	file, err := s.fs.Open(s.getFilePath(key))
	if err != nil {
		return record{}, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return record{}, err
	}
	row, err := s.readTrailer(key, file, info.Size())
	row.Epoch, row.Pending = UnknownEpoch, true
	return row, err
}

// isDamage reports whether the error of a read means a truncated file or an unreadable sector.
func isDamage(err error) bool { return errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO) }
