package workload

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/testsupport/history"
	"github.com/wutong-build/dedupvol/test/testcluster"
)

// copyCheck combines a copy with other writes, on two paths of its own. The history shows any lost write.
type copyCheck struct {
	*Workload
	ctx            context.Context
	random         *rand.Rand
	source, target string
}

func (w *Workload) checkCopy(random *rand.Rand) {
	ctx, cancel := context.WithTimeout(w.t.Context(), requestTimeout)
	defer cancel()
	source := fmt.Sprintf("%scopied/%016x", Prefix, random.Uint64())
	c := copyCheck{Workload: w, ctx: ctx, random: random, source: source, target: source + "-target"}
	checks := []func(){c.checkCopyOntoItself, c.checkMove, c.checkRefusedCopy}
	checks[random.IntN(len(checks))]()
}

// newSave returns a save of a unique content at the source.
func (c copyCheck) newSave() Operation {
	save := NewPut(c.source, Content{Seed: c.random.Uint64(), Size: 100})
	save.Value = save.Content.newValue(0)
	return save
}

func (c copyCheck) sendWrite(write Operation) (isAcknowledged bool) {
	write.Timeout, write.isUncounted = requestTimeout, true
	return c.recordOperation(NewHTTPDriver(c.config.Endpoints...), write) == history.Succeeded
}

// startWrite returns a function that waits for the end of write.
func (c copyCheck) startWrite(write Operation) (wait func()) {
	var writer sync.WaitGroup
	writer.Go(func() { c.sendWrite(write) })
	return writer.Wait
}

func (c copyCheck) sendCopy(target string, headers ...string) error {
	_, err := chooseEndpoint(c.config.Endpoints).Call(c.ctx, http.MethodPut, wire.FilesRoute+"/"+target, http.NoBody,
		append(headers, wire.CopySourceHeader, c.source)...)
	return err
}

// checkCopyOntoItself leaves the copy out of the history, since it changes no value in any order.
func (c copyCheck) checkCopyOntoItself() {
	initial, concurrent := c.newSave(), c.newSave()
	if c.random.IntN(2) == 0 {
		concurrent = NewDelete(c.source)
	}
	if !c.sendWrite(initial) {
		return
	}
	defer c.startWrite(concurrent)()
	var err error
	if c.random.IntN(2) == 0 {
		err = c.sendCopy(c.source)
	} else {
		_, err = c.s3.sendRequest(c.ctx, http.MethodPut, c.source, nil, "X-Amz-Copy-Source", c.source,
			"X-Amz-Copy-Source-If-Match", strconv.Quote(initial.Value.Fingerprint),
			"X-Amz-Metadata-Directive", "REPLACE", tagHeader, initial.Value.Tag)
	}
	c.RecordEvent("copy onto itself "+string(classifyError(err)), "path", c.source, "error", err)
}

func (c copyCheck) checkMove() {
	initial, concurrent := c.newSave(), c.newSave()
	if !c.sendWrite(initial) {
		return
	}
	defer c.startWrite(concurrent)()
	finish := c.log.BeginMove(c.source, c.target, initial.Value, concurrent.Value)
	result := c.sendMove()
	finish(result)
	c.RecordEvent("move "+string(result.Delete), "path", c.source, "result", result)
}

func (c copyCheck) sendMove() history.MoveResult {
	const moveFormat = `{"op":"copy","path":%q,"source":%q}` + "\n" + `{"op":"delete","path":%[2]q}`
	response, err := chooseEndpoint(c.config.Endpoints).Call(c.ctx, http.MethodPost, wire.BatchRoute,
		strings.NewReader(fmt.Sprintf(moveFormat, c.target, c.source)))
	var batch struct{ Results [2]batchResult }
	if err == nil {
		err = json.Unmarshal(response.Body, &batch)
	}
	if err != nil {
		return history.MoveResult{Copy: classifyError(err), Delete: classifyError(err)}
	}
	copied, deleted := batch.Results[0], batch.Results[1]
	return history.MoveResult{Copy: copied.getOutcome(), Delete: deleted.getOutcome(), Fingerprint: copied.SHA256}
}

type batchResult struct {
	Status       int
	Code, SHA256 string
}

func (r batchResult) getOutcome() history.Outcome {
	if r.Status == http.StatusCreated || r.Status == http.StatusNoContent {
		return history.Succeeded
	}
	return classifyError(&testcluster.StatusError{
		Response: testcluster.Response{Status: r.Status, Body: fmt.Appendf(nil, `{"code":%q}`, r.Code)},
	})
}

// checkRefusedCopy repeats a copy once its source exists. The history has no put of the target.
func (c copyCheck) checkRefusedCopy() {
	key := []string{wire.KeyHeader, "key", wire.KeyExpiresHeader, fmt.Sprint(time.Now().Add(2 * time.Minute).Unix())}
	if classifyError(c.sendCopy(c.target, key...)) != history.NotFound || !c.sendWrite(c.newSave()) {
		return
	}
	err := c.sendCopy(c.target, key...)
	c.RecordEvent("repeat of a refused copy "+string(classifyError(err)), "path", c.target, "error", err)
	if err == nil {
		c.t.Errorf("the copy to %q got 404, and then succeeded with the same idempotency key", c.target)
	}
}
