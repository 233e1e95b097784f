package disk

import (
	"io/fs"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestRemoveSurvivesABriefUnmount(t *testing.T) {
	memory := vfs.NewMem()
	require.NoError(t, memory.MkdirAll("/disk/upload", 0o700))
	var once sync.Once
	flapping := errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) (err error) {
		if op.Kind == errorfs.OpRemove {
			once.Do(func() { err = fs.ErrNotExist })
		}
		return err
	}))
	d := newDisk(&Config{FS: flapping, HangTimeout: time.Minute}, "/disk")
	defer d.cancel(nil)
	require.NoError(t, d.Remove("/disk/upload"))
	_, err := memory.Stat("/disk/upload")
	require.ErrorIs(t, err, fs.ErrNotExist)
}
