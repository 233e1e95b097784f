//go:build !linux

package localtree

import (
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

type rawFile struct{ *os.File }

func openRawFile(name string, flags int, mode fs.FileMode) (rawFile, error) {
	file, err := os.OpenFile(name, flags, mode)
	return rawFile{file}, err
}

func (f rawFile) readStatus() (fileStatus, error) {
	info, err := f.Stat()
	if err != nil {
		return fileStatus{}, err
	}
	return fileStatus{mode: info.Mode().Perm(), modified: info.ModTime()}, nil
}

// stagingWriter creates entries in a staging directory.
type stagingWriter struct{ directoryCursor }

func (s *staging) newWriter() *stagingWriter { return &stagingWriter{directoryCursor{root: s.root}} }

func (w *stagingWriter) createDirectory(name string, mode fs.FileMode) error {
	return w.root.Mkdir(name, mode)
}

func (w *stagingWriter) createFile(name string, mode fs.FileMode) (rawFile, error) {
	parent, err := w.open(filepath.Dir(name))
	if err != nil {
		return rawFile{}, err
	}
	file, err := parent.OpenFile(filepath.Base(name), createFlags, mode)
	return rawFile{file}, err
}

func (w *stagingWriter) setTime(name string, modified time.Time) error {
	parent, err := w.open(filepath.Dir(name))
	if err != nil {
		return err
	}
	return parent.Chtimes(filepath.Base(name), time.Time{}, modified)
}
