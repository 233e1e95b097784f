package cli

import (
	"fmt"
	"hash/crc32"
	"io/fs"
	"runtime"
	"strings"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/core"
)

// A directory has no marker if put -r found it with the default mode, but also if it was the root of that command or
// above it, or if its marker was not saved or copied. Each entry therefore records a flag for each directory between
// that root and itself, and a checksum of their names. That invalidates the record of a copy in other directories.

const (
	defaultModeFlag = "d"
	otherModeFlag   = "m"
)

func chooseModeFlag(directory fs.FileInfo) string {
	if hasDefaultMode(directory) && runtime.GOOS != "windows" { // Windows saves no modes.
		return defaultModeFlag
	}
	return otherModeFlag
}

// formatSavedParents takes a path that is relative to the root of a put -r, and the flag of each directory in it.
func formatSavedParents(relativePath, modeFlags string) string {
	directories := relativePath[:strings.LastIndex(relativePath, "/")+1]
	return fmt.Sprintf("%s-%08x", modeFlags, crc32.ChecksumIEEE([]byte(directories)))
}

// parseModeFlags returns the flags of the last directories in the path of file, or "" if it has no valid record.
func parseModeFlags(file *client.File) string {
	record := file.Metadata[core.FileParentsName]
	flags, _, _ := strings.Cut(record, "-")
	elements := strings.Split(file.Path, "/")
	if len(flags) >= len(elements) ||
		formatSavedParents(strings.Join(elements[len(elements)-1-len(flags):], "/"), flags) != record {
		return ""
	}
	return flags
}
