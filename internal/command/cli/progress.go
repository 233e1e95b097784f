package cli

import (
	"fmt"
	"io"
	"iter"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/schollz/progressbar/v3"
	"github.com/urfave/cli/v3"
	"golang.org/x/term"

	"github.com/wutong-build/dedupvol/client"
)

// progress counts the work of one command. expectedBytes grows while the files are enumerated.
type progress struct {
	fileCount, unchangedCount, byteCount, deduplicatedBytes, expectedBytes atomic.Int64
}

// reportProgress runs work with a progress bar if standard error is a terminal. After a recursive
// command, or on a terminal, it prints a summary that starts with verb.
func reportProgress(command *cli.Command, verb string, work func(*progress) error) error {
	var counters progress
	output, start := command.Root().ErrWriter, time.Now()
	if command.Bool("quiet") || !isTerminal(output) && !isDirectoryCommand(command) {
		return work(&counters)
	}
	stopBar := counters.startBar(command)
	err := work(&counters)
	stopBar()
	if err != nil {
		return err
	}
	summary := verb + " " + counters.formatFileCount()
	if byteCount := counters.byteCount.Load(); byteCount > 0 {
		summary += ", " + formatSize(byteCount)
	}
	if byteCount := counters.deduplicatedBytes.Load(); byteCount > 0 {
		summary += " (" + formatSize(byteCount) + " already stored)"
	}
	if count := counters.unchangedCount.Load(); count > 0 {
		summary += fmt.Sprintf(" (%d unchanged)", count)
	}
	_, err = fmt.Fprintf(output, "%s in %s\n", summary, time.Since(start).Round(time.Millisecond))
	return err
}

func isTerminal(output io.Writer) bool {
	file, isFile := output.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

// startBar shows a progress bar until stop is called, if standard error is a terminal and --quiet is not set.
func (p *progress) startBar(command *cli.Command) (stop func()) {
	var renderer sync.WaitGroup
	done := make(chan struct{})
	if output := command.Root().ErrWriter; isTerminal(output) && !command.Bool("quiet") {
		renderer.Go(func() { p.renderBar(output, done) })
	}
	return func() {
		close(done)
		renderer.Wait()
	}
}

func (p *progress) renderBar(output io.Writer, done <-chan struct{}) {
	bar := progressbar.NewOptions64(1, progressbar.OptionSetWriter(output), progressbar.OptionShowBytes(true),
		progressbar.OptionUseIECUnits(true), progressbar.OptionShowCount(), progressbar.OptionSetWidth(20),
		progressbar.OptionSetPredictTime(false))
	for ticks := time.Tick(100 * time.Millisecond); ; {
		select {
		case <-done:
			_ = bar.Clear()
			return
		case <-ticks:
			byteCount := p.byteCount.Load()
			bar.ChangeMax64(max(p.expectedBytes.Load(), byteCount) + 1) // A bar that reaches its maximum stops.
			bar.Describe(p.formatFileCount())
			_ = bar.Set64(byteCount)
		}
	}
}

func (p *progress) formatFileCount() string {
	return english.Plural(int(p.fileCount.Load()), "file", "")
}

// addSave counts a finished write, of which countedBytes were counted during its upload.
func (p *progress) addSave(result client.SaveResult, countedBytes int64) {
	if isDirectoryMarker(&result.File) {
		return
	}
	if result.Tree != nil {
		p.fileCount.Add(result.Tree.FileCount)
	} else {
		p.fileCount.Add(1)
	}
	p.byteCount.Add(result.Size - countedBytes)
	if result.Deduplicated {
		p.deduplicatedBytes.Add(result.Size)
	}
}

// addFile counts a finished member of a tree.
func (p *progress) addFile(size int64) {
	p.fileCount.Add(1)
	p.byteCount.Add(size)
}

// Write counts downloaded bytes.
func (p *progress) Write(data []byte) (int, error) {
	p.byteCount.Add(int64(len(data)))
	return len(data), nil
}

// addUnchanged counts a file that needs no download.
func (p *progress) addUnchanged(size int64) {
	p.unchangedCount.Add(1)
	p.expectedBytes.Add(-size)
}

// expectBytes adds the size of each of items to the total as it passes.
func expectBytes[Item any](
	counters *progress, items iter.Seq2[Item, error], getSize func(Item) int64,
) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		items(func(item Item, err error) bool {
			if err == nil {
				counters.expectedBytes.Add(getSize(item))
			}
			return yield(item, err)
		})
	}
}
