package node

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxMarkerBytes bounds what is read of a marker: a short text file that describes the data directory.
const maxMarkerBytes = 1024

// writeMarker syncs the file, but not its directory.
func writeMarker(disk vfs.FS, path, text string) error {
	file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write([]byte(text))
	return errors.Join(err, file.Sync(), file.Close())
}

func readMarker(disk vfs.FS, path string) (string, error) {
	file, err := disk.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, maxMarkerBytes))
	return string(text), err
}
