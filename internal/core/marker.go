package core

import "strings"

// IsDirectoryMarker reports whether a file of size bytes at path stands for a directory, as in S3 tools.
func IsDirectoryMarker(path Path, size int64) bool {
	return size == 0 && strings.HasSuffix(string(path), "/")
}
