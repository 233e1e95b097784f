//go:build !unix

package cli

import (
	"io/fs"
	"os"
)

func openDescriptor(string) (*os.File, error) { return nil, nil }

// hasOtherHardLinks assumes them, because fs.FileInfo has no link count here.
func hasOtherHardLinks(fs.FileInfo) bool { return true }
