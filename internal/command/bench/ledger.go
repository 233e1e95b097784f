package bench

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"sync"

	"github.com/wutong-build/dedupvol/client"
)

// A ledger is a file with one line for each change of a fleet path's expected state. It outlives its generator and a
// failure of the store, and the workload fleet-verify checks the last state of each path.
const (
	ledgerFormat       = "%s %d %d %x %x %d %q\n"
	verifyWorkloadName = "fleet-verify"

	savedState = "saved"
	// deletingState means that a delete was sent, and may or may not have been applied.
	deletingState = "deleting"
	deletedState  = "deleted"
)

type ledgerKey struct {
	file
	contentKey string
}

// ledger writes without a buffer, because the last records before a generator is killed matter most.
type ledger struct {
	output *os.File
	mutex  sync.Mutex
	err    error
}

// openLedger lets recordState append to LedgerPath. The result closes the file, and reports a failed write.
func (r *run) openLedger() (closeLedger func() error, err error) {
	if r.LedgerPath == "" {
		return func() error { return nil }, nil
	}
	if r.ContentKey == "" || !r.KeepsFiles {
		return nil, errors.New("--ledger requires --content-key and --keep")
	}
	r.ledger.output, err = os.OpenFile(r.LedgerPath, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o666)
	return func() error { return errors.Join(r.ledger.err, r.ledger.output.Close()) }, err
}

func (r *run) recordState(state string, files ...file) {
	if r.ledger.output == nil {
		return
	}
	var lines []byte
	for _, f := range files {
		lines = fmt.Appendf(lines, ledgerFormat, state, f.pipeline, f.build, f.pathID, f.contentID, f.size, r.ContentKey)
	}
	r.ledger.mutex.Lock()
	defer r.ledger.mutex.Unlock()
	if r.ledger.err == nil {
		_, r.ledger.err = r.ledger.output.Write(lines)
	}
}

func removeRecordedFile(ctx context.Context, r *run, f file) error {
	r.recordState(deletingState, f)
	err := removeFile(ctx, r, f)
	if err == nil {
		r.recordState(deletedState, f)
	}
	return err
}

var checksByState = map[string]action{
	savedState:   readFile,
	deletedState: checkAbsent,
	deletingState: func(ctx context.Context, r *run, f file) error {
		if err := readFile(ctx, r, f); !errors.Is(err, client.ErrNotFound) {
			return err
		}
		return nil
	},
}

// readLedger returns the last state of each file.
func readLedger(path string) (map[ledgerKey]string, error) {
	input, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("--ledger: %w", err)
	}
	defer input.Close()
	states, lines := map[ledgerKey]string{}, bufio.NewScanner(input)
	for lineNumber := 1; lines.Scan(); lineNumber++ {
		var state string
		var k ledgerKey
		_, err := fmt.Sscanf(lines.Text(), ledgerFormat,
			&state, &k.pipeline, &k.build, &k.pathID, &k.contentID, &k.size, &k.contentKey)
		if err != nil || checksByState[state] == nil {
			return nil, fmt.Errorf("line %d of %s is not a ledger record: %q", lineNumber, path, lines.Text())
		}
		states[k] = state
	}
	return states, lines.Err()
}

func runFleetVerify(ctx context.Context, r *run) error {
	states, err := readLedger(r.LedgerPath)
	if err != nil {
		return err
	}
	r.prefix = fleetPrefix
	return r.runClosedLoop(ctx, r.Clients, func(yield func(operation) bool) {
		readers := map[string]*run{}
		for key, state := range states {
			if readers[key.contentKey] == nil {
				readers[key.contentKey] = newRun(r.store, r.prefix, Parameters{Corpus: r.Corpus, ContentKey: key.contentKey})
			}
			reader := readers[key.contentKey]
			check := func(ctx context.Context, _ *run, f file) error { return checksByState[state](ctx, reader, f) }
			if !yield(operation{class: "verify-" + state, file: key.file, action: check}) {
				return
			}
		}
	})
}
