package bench

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/testsupport/nativetest"
)

func TestLedgerRevealsLostChangedAndResurrectedFiles(t *testing.T) {
	cluster, urls := nativetest.Start(t)
	config := client.Config{Endpoints: urls, Token: cluster.RootToken.FormatBearer()}
	remote, err := client.New(config)
	require.NoError(t, err)
	defer remote.Close()
	store, path := NewNativeStore(remote, config, "bench"), filepath.Join(t.TempDir(), "ledger")
	parameters := Parameters{LedgerPath: path, ContentKey: "a key", KeepsFiles: true, Count: 1, Size: 100}
	_, err = Run(t.Context(), store, "fleet-fill", parameters)
	require.NoError(t, err)
	parameters.ContentKey, parameters.Duration = "another key", time.Nanosecond // That is one save.
	_, err = Run(t.Context(), store, "fleet-new", parameters)
	require.NoError(t, err)

	r := newRun(store, fleetPrefix, parameters)
	closeLedger, err := r.openLedger()
	require.NoError(t, err)
	var files [4]file
	for index := range files {
		files[index], _ = fleetNewMix.drawFile(r, file{build: 1}, 0)
		require.NoError(t, saveFile(t.Context(), r, files[index]))
	}
	saved, deleted, deletingPresent, deletingAbsent := files[0], files[1], files[2], files[3]
	r.recordState(savedState, files[:]...)
	r.recordState(deletingState, deletingPresent, deletingAbsent)
	require.NoError(t, removeRecordedFile(t.Context(), r, deleted))
	require.NoError(t, removeFile(t.Context(), r, deletingAbsent))
	require.NoError(t, closeLedger())

	verifyLedger := func() (*Report, error) {
		return Run(t.Context(), store, verifyWorkloadName, Parameters{LedgerPath: path})
	}
	report, err := verifyLedger()
	require.NoError(t, err)
	for class, count := range map[string]int{"verify-saved": fleetFillLength + 2, "verify-deleted": 1, "verify-deleting": 2} {
		require.Equal(t, count, report.findRow(class).Count, class)
		require.Zero(t, report.findRow(class).FailureCount, class)
	}

	changed := deletingPresent
	changed.contentID++
	for _, fault := range []struct {
		apply, undo     action
		faulty, correct file
	}{{removeFile, saveFile, saved, saved}, {saveFile, removeFile, deleted, deleted}, {saveFile, saveFile, changed, deletingPresent}} {
		require.NoError(t, fault.apply(t.Context(), r, fault.faulty))
		_, err = verifyLedger()
		require.ErrorIs(t, err, ErrWrongAnswer)
		require.ErrorContains(t, err, r.formatPath(fault.faulty))
		require.NoError(t, fault.undo(t.Context(), r, fault.correct))
	}

	require.NoError(t, os.WriteFile(path, []byte("saved 1 2\n"), 0o666))
	_, err = verifyLedger()
	require.ErrorContains(t, err, "line 1 of "+path)
}

func TestLedgerOfAFleetEndsWithTheDeleteOfEachFile(t *testing.T) {
	cluster, urls := nativetest.Start(t)
	config := client.Config{Endpoints: urls, Token: cluster.RootToken.FormatBearer()}
	remote, err := client.New(config)
	require.NoError(t, err)
	defer remote.Close()
	r := newRun(NewNativeStore(remote, config, "bench"), "", Parameters{
		LedgerPath: filepath.Join(t.TempDir(), "ledger"), ContentKey: "key", KeepsFiles: true,
		Count: 10, ProjectCount: 10, Size: 100, Duration: time.Hour,
	})
	load := &fleetLoad{run: r, fleetMix: fleetSmallMix, native: r.store.(nativeStore), deadline: time.Now().Add(time.Hour)}
	require.NoError(t, r.withFleetPaths(func() error {
		err := r.performOperation(t.Context(), load.startLifecycle(0))
		for err == nil && len(load.live) > 0 {
			o, _ := load.advanceLifecycle()
			err = r.performOperation(t.Context(), o)
		}
		return err
	}))
	states, err := readLedger(r.LedgerPath)
	require.NoError(t, err)
	require.Equal(t, []string{deletedState}, slices.Collect(maps.Values(states)))
}
