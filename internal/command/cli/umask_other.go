//go:build !unix

package cli

import "io/fs"

const umask fs.FileMode = 0

func hasDefaultMode(fs.FileInfo) bool { return true }
