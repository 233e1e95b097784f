package workload

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/background/fsck"
	"github.com/wutong-build/dedupvol/internal/testsupport/history"
	"github.com/wutong-build/dedupvol/test/testcluster"
)

// checkListing requires that a listing on any node reflects the writes acknowledged before it.
func (w *Workload) checkListing(random *rand.Rand) {
	path := fmt.Sprintf("%slisted/%016x", Prefix, random.Uint64())
	for _, operation := range []Operation{NewPut(path, w.chooseContent(random)), NewDelete(path)} {
		if w.ExecuteOperation(w.Client, operation) != history.Succeeded {
			return
		}
		ctx, cancel := context.WithTimeout(w.t.Context(), requestTimeout)
		paths, err := chooseEndpoint(w.config.Endpoints).ListPaths(ctx, path)
		cancel()
		w.RecordEvent("list "+string(classifyError(err)), "prefix", path, "paths", paths, "error", err)
		if err == nil && slices.Contains(paths, path) != (operation.Kind == history.Put) {
			w.t.Errorf("the listing after an acknowledged %s of %q is %q", operation.Kind, path, paths)
		}
	}
}

// Verify stops the load on a healthy cluster and checks every promise. It leaves the volume empty.
func (w *Workload) Verify() {
	t, ctx, endpoint := w.t, w.t.Context(), w.config.Endpoints[0]
	t.Helper()
	w.stop()
	start := time.Now()
	// This check names a stale read or a lost write before it can surface as a timeout.
	require.NoError(t, history.CheckLinearizability(w.log.ListOperations()))
	report := w.waitForConvergence()
	t.Logf("converged %.1f s after the load, with %d links and %d entries",
		time.Since(start).Seconds(), report.LinkCount, report.EntryCount)
	w.readAllPaths()
	require.NoError(t, history.CheckLinearizability(w.log.ListOperations()))
	images := w.registry.images
	require.NoError(t, testcluster.RunParallel(len(images), 8, func(index int) error {
		return w.registry.verifyImage(ctx, images[index])
	}))
	if w.trees != nil {
		w.trees.verifyTrees()
	}
	t.Logf("events: %v", w.GetCounts())

	start = time.Now()
	_, err := w.s3.sendRequest(ctx, http.MethodPut, Prefix, nil) // a created bucket outlives its paths
	require.NoError(t, err)
	require.NoError(t, w.s3.abortUploads(ctx))
	require.NoError(t, endpoint.DeletePrefix(ctx, Prefix))
	for _, pushed := range images {
		// An interrupted manifest push holds its blobs until the registry's next sweep.
		testcluster.WaitUntil(t, func() error { return w.registry.deleteImage(ctx, pushed) })
	}
	testcluster.WaitUntil(t, func() error {
		report = w.waitForConvergence()
		return testcluster.Checkf(report.PhysicalBytes == 0, "content remains after everything was deleted: %+v",
			report)
	})
	var status schema.Status
	require.NoError(t, endpoint.GetJSON(ctx, "/v1/status", &status))
	require.Zero(t, status.PhysicalBytes)
	t.Logf("physical_bytes reached 0 after %.1f s", time.Since(start).Seconds())
}

func (w *Workload) waitForConvergence() (report fsck.Report) {
	w.t.Helper()
	testcluster.WaitUntil(w.t, func() error {
		report = fsck.Report{}
		err := w.config.Endpoints[0].GetJSON(w.t.Context(), "/v1/fsck?verify=true", &report)
		return testcluster.Checkf(report.Converged, "fsck found %+v (%v)", report.Problems, err)
	})
	return report
}

// readAllPaths adds a final read of every path to the history, and compares them with a listing.
func (w *Workload) readAllPaths() {
	isUsed := map[string]bool{}
	for _, operation := range w.log.ListOperations() {
		isUsed[operation.Path] = true
	}
	paths, driver := slices.Sorted(maps.Keys(isUsed)), NewHTTPDriver(w.config.Endpoints...)
	require.NoError(w.t, testcluster.RunParallel(len(paths), 8, func(index int) error {
		outcome := w.ExecuteOperation(driver, NewGet(paths[index]))
		if outcome == history.NotFound {
			paths[index] = ""
			return nil
		}
		return testcluster.Checkf(outcome == history.Succeeded, "the final read of %q is %s", paths[index], outcome)
	}))
	listed, err := w.config.Endpoints[0].ListPaths(w.t.Context(), Prefix)
	require.NoError(w.t, err)
	require.Equal(w.t, slices.DeleteFunc(paths, func(path string) bool { return path == "" }), listed)
}
