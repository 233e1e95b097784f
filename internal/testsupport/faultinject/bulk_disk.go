package faultinject

import (
	"context"
	"io/fs"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const hangTimeout = 10 * time.Second

// interceptOperation injects Settings.HungDirectory and Settings.FailedDirectory.
func (i *Injector) interceptOperation(operation errorfs.Op) error {
	isUnder := func(directory string) bool { return directory != "" && strings.HasPrefix(operation.Path, directory) }
	isHung := func(settings *Settings) bool { return isUnder(settings.HungDirectory) }
	_ = i.waitWhile(context.Background(), isHung, func(*Counters) {}) // fails only with its context
	if isUnder(i.settings.Load().FailedDirectory) {
		return &fs.PathError{Op: "access", Path: operation.Path, Err: syscall.EIO}
	}
	return nil
}
