package simulation

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
)

const (
	stormReadsPerNode = 2
	stormDuration     = 50 * time.Millisecond
	stormReadTimeout  = 20 * time.Second
)

var pullStorm = fault{"kill or pause during a pull storm", disturbPullStorm}

// disturbPullStorm reads one new file through all nodes, which relay its blocks, while one of them fails. The file may
// exceed the cache, and some readers stall. Short ranges of it follow.
func disturbPullStorm(i *instance) {
	path := core.Path(i.allocateName("build/new"))
	i.sendSave(context.Background(), i.beginSave(path, i.createContent(2*blockSize+rand.IntN(48*blockSize))))
	time.Sleep(choose(0, 3*i.tunables.EpochInterval+time.Second)) // The content may get its final redundancy.
	var running sync.WaitGroup
	defer running.Wait()
	startReads := func(reader *instance, count int) {
		for range count {
			running.Go(func() {
				time.Sleep(rand.N(stormDuration))
				_ = reader.callNodeWithTimeout(context.Background(), stormReadTimeout,
					func(ctx context.Context, n *node.Node) error { return i.pullFile(ctx, n, path) })
			})
		}
	}
	startReads(i, 3*stormReadsPerNode) // These normally make it the root.
	time.Sleep(choose(0, 3*stormDuration))
	for _, reader := range i.instances {
		startReads(reader, stormReadsPerNode)
	}
	time.Sleep(rand.N(stormDuration)) // The later readers find a failed parent.
	if drawBool(0.5) {
		i.restartAfter(i.killProcess)
	} else {
		i.pauseProcess(drawFaultDuration())
	}
}

// pullFile reads all of path with one pause, and then a short range, and checks the bytes.
func (s *simulation) pullFile(ctx context.Context, n *node.Node, path core.Path) error {
	file, reader, err := n.Volume.Get(ctx, path, func(file core.File) (volume.Range, error) {
		return volume.Range{Length: file.Size}, nil
	})
	if err != nil {
		return err
	}
	defer reader.Close()
	first, err := io.ReadAll(io.LimitReader(reader, rand.Int64N(file.Size)))
	time.Sleep(choose(0, rand.N(200*time.Millisecond)))
	rest, restErr := io.ReadAll(reader)
	s.checkBytes(file, 0, append(first, rest...), errors.Join(err, restErr))
	return s.readShortRange(ctx, n, path)
}

// readShortRange checks a range that is verified without its whole blocks.
func (s *simulation) readShortRange(ctx context.Context, n *node.Node, path core.Path) error {
	var selected volume.Range
	file, reader, err := n.Volume.Get(ctx, path, func(file core.File) (volume.Range, error) {
		selected.Offset = rand.Int64N(file.Size)
		selected.Length = min(1+rand.Int64N(blockSize/8), file.Size-selected.Offset)
		return selected, nil
	})
	if err != nil {
		return err
	}
	defer reader.Close()
	data, err := io.ReadAll(reader)
	if expected := s.allContents[file.Fingerprint][selected.Offset:][:selected.Length]; string(data) != string(expected) {
		s.reportViolation("a short range has wrong bytes: path %s, offset %d, error %v", path, selected.Offset, err)
	}
	return err
}
