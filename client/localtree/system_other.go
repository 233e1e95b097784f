//go:build !linux

package localtree

import (
	"errors"
	"io/fs"
	"os"
	"time"
)

// Other systems have no hash index, keep the staging directories of interrupted extractions, and restore no times of
// symbolic links.

func getVersion(fs.FileInfo) fileVersion               { return fileVersion{} }
func readChangeClock() changeClock                     { return 0 }
func recordsChanges(*os.File) bool                     { return false }
func hasNoWriter(*os.File) bool                        { return false }
func readBootID() (string, error)                      { return "", errors.ErrUnsupported }
func tryLock(*os.File) bool                            { return false }
func isLockedByOther(*os.File, bool) bool              { return false }
func setSymlinkTime(*os.Root, string, time.Time) error { return nil }
