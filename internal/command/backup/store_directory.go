package backup

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
)

const (
	temporaryDirectory  = "partial"
	temporaryFilePrefix = "dedupvol-"
	// abandonedFileAge is the time without a write after which a temporary file belongs to a killed run.
	abandonedFileAge = time.Hour
)

type directoryStore struct{ root string }

func (s directoryStore) joinPath(name string) string {
	return filepath.Join(s.root, filepath.FromSlash(name))
}

func (s directoryStore) writeObject(_ context.Context, name string, source io.Reader, size int64) error {
	for _, directory := range []string{s.joinPath(temporaryDirectory), filepath.Dir(s.joinPath(name))} {
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return err
		}
	}
	file, err := os.CreateTemp(s.joinPath(temporaryDirectory), temporaryFilePrefix)
	if err != nil {
		return err
	}
	if _, err = io.CopyN(file, source, size); err == nil {
		err = file.Sync() // A later run trusts any file that has its final name and size.
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = os.Rename(file.Name(), s.joinPath(name))
	}
	if err != nil {
		_ = os.Remove(file.Name())
	}
	return err
}

// syncObjects also removes the temporary files of killed runs.
func (s directoryStore) syncObjects() error {
	s.removeAbandonedFiles()
	if err := os.MkdirAll(s.root, 0o700); err != nil { // An empty backup has written nothing yet.
		return err
	}
	names, err := s.listNames(context.Background(), contentDirectory)
	for _, name := range names {
		err = errors.Join(err, syncDirectory(s.joinPath(contentDirectory+"/"+name)))
	}
	for _, name := range []string{contentDirectory, summaryDirectory, ".", ".."} {
		err = errors.Join(err, syncDirectory(s.joinPath(name)))
	}
	return err
}

// syncDirectory skips an absent directory, and one that this user cannot open and so has not created.
func syncDirectory(path string) error {
	if runtime.GOOS == "windows" { // It cannot sync a directory.
		return nil
	}
	directory, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func (s directoryStore) removeAbandonedFiles() {
	entries, _ := os.ReadDir(s.joinPath(temporaryDirectory))
	for _, entry := range entries {
		info, err := entry.Info()
		if err == nil && strings.HasPrefix(entry.Name(), temporaryFilePrefix) &&
			time.Since(info.ModTime()) > abandonedFileAge {
			_ = os.Remove(s.joinPath(temporaryDirectory + "/" + entry.Name()))
		}
	}
}

func (s directoryStore) getSize(_ context.Context, name string) (int64, error) {
	info, err := os.Stat(s.joinPath(name))
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (s directoryStore) openObject(_ context.Context, name string) (object, error) {
	return os.Open(s.joinPath(name))
}

func (s directoryStore) listNames(_ context.Context, directory string) (names []string, _ error) {
	entries, err := os.ReadDir(s.joinPath(directory))
	if errors.Is(err, fs.ErrNotExist) {
		_, err := os.Stat(s.root) // A mistyped target must not look empty.
		return nil, err
	}
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, err
}

func (directoryStore) identifyCluster(context.Context) (schema.ClusterIdentity, error) {
	return schema.ClusterIdentity{}, nil
}
