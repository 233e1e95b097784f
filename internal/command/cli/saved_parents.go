package cli

import (
	"fmt"
	"hash/crc32"
	"runtime"
	"strconv"
	"strings"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/core"
)

// A directory has no marker if put -r found it with the default mode, but also if it was the root of that command or
// above it. Each entry therefore records the directories between that root and itself, as their count and a checksum
// of their names. The checksum invalidates the record of a copy in other directories.

// formatSavedParents takes a path that is relative to the root of a put -r. It returns "" if that saves no mode above it.
func formatSavedParents(relativePath string) string {
	directories := relativePath[:strings.LastIndex(relativePath, "/")+1]
	if directories == "" || runtime.GOOS == "windows" {
		return ""
	}
	return fmt.Sprintf("%d-%08x", strings.Count(directories, "/"), crc32.ChecksumIEEE([]byte(directories)))
}

// countSavedParents returns how many of the last directories in the path of file put -r has saved with it.
func countSavedParents(file *client.File) int {
	record := file.Metadata[core.FileParentsName]
	countText, _, _ := strings.Cut(record, "-")
	count, _ := strconv.Atoi(countText)
	elements := strings.Split(file.Path, "/")
	if count <= 0 || count >= len(elements) ||
		formatSavedParents(strings.Join(elements[len(elements)-1-count:], "/")) != record {
		return 0
	}
	return count
}
