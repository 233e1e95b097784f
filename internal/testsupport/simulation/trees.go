package simulation

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/coordinator/trees"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/tree"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/testsupport/history"
	"github.com/wutong-build/dedupvol/internal/testsupport/simulation/stall"
	"github.com/wutong-build/dedupvol/internal/testsupport/treetest"
)

const (
	treePrefix = "trees/"
	// treeFanout gives three levels to a tree of 17 entries.
	treeFanout  = 4
	treeTimeout = 20 * time.Second
)

// treeWorkload is empty in the seeds without trees.
type treeWorkload struct {
	treePaths []core.Path
	// treeVersions are those that the clients save. Each differs from the previous one in one or two files.
	treeVersions []*treeVersion
	treesByRoot  map[core.Fingerprint]*treeVersion
	// hasLostChildList limits loseChildList to once in a seed.
	hasLostChildList bool
}

type treeVersion struct {
	entries []tree.Entry
	// nodes has each node after its children.
	nodes []*tree.Node
}

func (v *treeVersion) getRoot() *tree.Node { return v.nodes[len(v.nodes)-1] }

func (s *simulation) drawTreeWorkload() {
	if !s.hasForcedRecovery && !drawBool(0.4) {
		return
	}
	recordMark("seed with trees")
	s.treesByRoot = map[core.Fingerprint]*treeVersion{}
	for index := range choose(1, 2, 3) {
		s.treePaths = append(s.treePaths, core.Path(fmt.Sprintf("%s%d", treePrefix, index)))
	}
	entries := make([]tree.Entry, choose(3, 7, 18))
	for index := range entries {
		entries[index] = tree.Entry{Path: fmt.Sprintf("%02d", index), Type: tree.Directory}
	}
	entries[0].Path = ""
	entries = s.changeFiles(entries, 3)
	for range choose(2, 3, 6) {
		entries = s.changeFiles(entries, choose(1, 2))
		s.treeVersions = append(s.treeVersions, s.buildTree(entries))
	}
	if drawBool(0.3) { // The other clients save the bytes of a node as a file.
		data := choose(choose(s.treeVersions...).nodes...).Data
		s.contents, s.allContents[sha256.Sum256(data)] = append(s.contents, data), data
	}
}

// changeFiles returns a copy of entries with up to count other files, which only trees have or all clients save.
func (s *simulation) changeFiles(entries []tree.Entry, count int) []tree.Entry {
	entries = slices.Clone(entries)
	for range count {
		content, entry := choose(s.contents...), &entries[1+rand.IntN(len(entries)-1)]
		if drawBool(0.7) {
			content = s.createContent(8 + rand.IntN(blockSize))
		}
		entry.Type, entry.Size, entry.Fingerprint = tree.File, int64(len(content)), sha256.Sum256(content)
	}
	return entries
}

func (s *simulation) buildTree(entries []tree.Entry) *treeVersion {
	version := &treeVersion{entries: entries}
	builder := tree.NewBuilder(func(built *tree.Node) error {
		version.nodes = append(version.nodes, built)
		return nil
	})
	builder.SetFanout(treeFanout, 1)
	for _, entry := range entries {
		must(0, builder.Add(entry))
	}
	s.treesByRoot[core.Fingerprint(must(builder.Finish(nil)).Fingerprint)] = version
	return version
}

func (s *simulation) readContent(fingerprint tree.Fingerprint) []byte {
	return s.allContents[core.Fingerprint(fingerprint)]
}

func (s *simulation) drawTreeSave(target volume.Target, basePath core.Path, nodes []*tree.Node) *treetest.Save {
	return &treetest.Save{
		Target: target, BasePath: basePath, Nodes: nodes, ReadFile: s.readContent,
		MayLink: drawBool(0.7), StreamsFiles: drawBool(0.3), ChunkSize: choose(0, 0, 1, 3),
	}
}

func (s *simulation) runTreeClients(ctx context.Context) {
	if len(s.treePaths) == 0 {
		return
	}
	var clients sync.WaitGroup
	// The last operation takes most of a round.
	for _, runOperation := range []func(core.Path){s.runTreeOperation, s.runTreeOperation, s.reclaimDuringTreeRequests} {
		clients.Go(func() {
			for core.Sleep(ctx, rand.N(4*s.thinkTime)) {
				if s.isFinalized {
					runOperation(choose(s.treePaths...))
				}
			}
		})
	}
	for core.Sleep(ctx, monitorInterval) {
		s.startTreeCheck(choose(s.treePaths...))
		if drawBool(0.3) {
			s.startCheck(s.checkHolds)
		}
	}
	clients.Wait()
}

// runTreeOperation ignores the errors, since the history holds the outcomes.
func (s *simulation) runTreeOperation(path core.Path) {
	version := choose(s.treeVersions...)
	switch draw := rand.IntN(15); {
	case draw < 2:
		_ = s.putTree(context.Background(), path, version)
	case draw < 3: // The second save finds the lists of its base still queued.
		for range 2 {
			version = s.buildTree(s.changeFiles(version.entries, 1))
			_ = s.putTreeWithBase(context.Background(), path, path, version)
		}
		_ = s.callAnyNode(s.checkHolds)
	case draw < 4: // The lists of one save become surplus.
		var saves sync.WaitGroup
		version = s.buildTree(s.changeFiles(version.entries, 2))
		for range 3 {
			saves.Go(func() { _ = s.putTree(context.Background(), choose(s.treePaths...), version) })
		}
		saves.Wait()
	case draw < 5:
		s.abandonTree(path, version)
	case draw < 7:
		s.copyTree(context.Background(), choose(s.treePaths...), path)
	case draw < 10:
		_ = s.deleteFile(path)
	case draw < 12:
		_ = s.readTree(path, func() {})
	case draw < 13:
		s.restoreTree(path)
	case draw < 14:
		s.checkSharedRoot()
	default:
		s.runGuests(path)
	}
}

func (s *simulation) putTree(ctx context.Context, path core.Path, version *treeVersion) error {
	return s.putTreeWithBase(ctx, path, choose(path, path, choose(s.treePaths...)), version)
}

func (s *simulation) putTreeWithBase(
	ctx context.Context, path, basePath core.Path, version *treeVersion,
) error {
	request, target := s.drawWrite(history.Put, path, core.Fingerprint(version.getRoot().Fingerprint))
	finish, coordinator := s.recorder.BeginOperation(request), choose(s.instances...)
	err := coordinator.callNodeWithTimeout(ctx, treeTimeout, func(ctx context.Context, n *node.Node) error {
		start := time.Now()
		file, err := s.drawTreeSave(target, basePath, version.nodes).Run(ctx, n.Trees)
		s.checkTreeWrite(file, start, err)
		return err
	})
	s.logger.Info("save of a tree", "at", coordinator.name, "request", request, "error", err)
	finish(classifyError(err), history.Value{})
	return err
}

// addTreePause returns a context that calls pause before the command of a tree that skippedCount others precede, once it has
// its evidence. See simulate/patches/subtrees.patch.
func addTreePause(skippedCount int, pause func()) context.Context {
	return context.WithValue(context.Background(), "pause of a tree", func() { //nolint:revive,staticcheck // A patch has no type.
		if skippedCount--; skippedCount == -1 {
			pause()
		}
	})
}

func (s *simulation) copyTree(ctx context.Context, source, path core.Path) {
	coordinator := choose(s.instances...)
	err := coordinator.callNodeWithTimeout(ctx, treeTimeout, func(ctx context.Context, n *node.Node) error {
		request, finish := s.beginCopy(path)
		start := time.Now()
		result, err := n.Volume.Copy(ctx, source, func(read core.File) (volume.Target, error) {
			target, err := request.ChooseTarget(read)
			target.AcceptsTree = true
			return target, err
		})
		s.checkTreeWrite(result.File, start, err)
		finish(err)
		return err
	})
	s.logger.Info("copy of a tree", "at", coordinator.name, "source", source, "path", path, "error", err)
}

// restoreTree relinks the last trashed version of path, while that may be purged.
func (s *simulation) restoreTree(path core.Path) {
	var trashed core.File
	err := choose(s.instances...).sendRequest(func(ctx context.Context, n *node.Node) (err error) {
		trashed, err = n.Volume.StatTrashed(ctx, path, core.RefID{})
		return err
	})
	if err != nil {
		return
	}
	time.Sleep(choose(0, rand.N(4*s.tunables.EpochInterval)))
	request, target := s.drawWrite(history.Put, path, trashed.Fingerprint)
	finish := s.recorder.BeginOperation(request)
	target.AcceptsTree = true
	err = choose(s.instances...).callNodeWithTimeout(context.Background(), treeTimeout, func(ctx context.Context, n *node.Node) error {
		start := time.Now()
		result, err := n.Volume.Link(ctx, volume.NewRelink(target, trashed))
		if s.checkTreeWrite(result.File, start, err); !errors.Is(err, core.ErrContentMissing) {
			return err
		}
		if _, statErr := n.Volume.StatTrashed(ctx, path, trashed.Ref); statErr == nil {
			s.reportLoss("a restore missed a member of a trashed tree: path %s: %v", path, err)
		}
		return err
	})
	if finish(classifyError(err), history.Value{}); err == nil {
		recordMark("tree restored from the trash")
	}
}

// checkTreeWrite checks an acknowledged link at once, before another write replaces it.
func (s *simulation) checkTreeWrite(file core.File, start time.Time, err error) {
	if errors.Is(err, core.ErrCorrupt) {
		s.reportLoss("a write found a tree lost: %v", err)
	}
	if err != nil {
		return
	}
	recordMark("tree linked")
	s.startTreeCheck(file.Path)
	if drawBool(durabilityCheckRate) {
		for _, member := range listTreeContents(s.treesByRoot[file.Fingerprint]) {
			file.Fingerprint = member
			s.checkDurability(file, start)
		}
	}
}

// abandonTree stages some nodes, and leaves the lease to expire.
func (s *simulation) abandonTree(basePath core.Path, version *treeVersion) {
	_ = choose(s.instances...).sendRequest(func(ctx context.Context, n *node.Node) error {
		nodes := version.nodes[:1+rand.IntN(len(version.nodes))]
		_, err := s.drawTreeSave(volume.Target{Path: basePath}, basePath, nodes).StageChanges(ctx, n.Trees)
		return err
	})
}

// readTree requires one whole version. It calls pause once it has its lease, and returns nil if it has found the tree or
// its absence.
func (s *simulation) readTree(path core.Path, pause func()) error {
	finish := s.recorder.BeginOperation(history.Request{Kind: history.Get, Path: string(path)})
	coordinator := choose(s.instances...)
	var file core.File
	err := coordinator.callNodeWithTimeout(context.Background(), treeTimeout, func(ctx context.Context, n *node.Node) error {
		lease, err := n.Trees.OpenTree(ctx, treetest.Owner, path)
		if err != nil {
			return err
		}
		defer lease.Close(ctx) // After a failure the lease expires.
		file = lease.Base.File
		pause()
		if err = s.readMembers(ctx, lease.Base); errors.Is(err, core.ErrCorrupt) || errors.Is(err, core.ErrNotFound) {
			s.reportLoss("a read found a tree lost: path %s, write %s: %v", path, toValue(file), err)
		}
		return err
	})
	s.logger.Info("read of a tree", "at", coordinator.name, "path", path, "value", toValue(file), "error", err)
	if finish(classifyError(err), toValue(file)); errors.Is(err, core.ErrNotFound) {
		return nil
	}
	return err
}

func (s *simulation) readMembers(ctx context.Context, version *trees.Version) error {
	reader, err := version.NewReader(ctx)
	if err != nil {
		return err
	}
	var entries []tree.Entry
	var files []tree.Content
	for member, err := range reader.Walk(ctx, "") {
		if err != nil {
			return err
		}
		if entries = append(entries, member.Entry); member.Type == tree.File {
			files = append(files, tree.Content{Fingerprint: member.Fingerprint, Size: member.Size})
		}
	}
	for position, outcome := range version.ReadContents(ctx, files, false) {
		data, err := outcome.Data, outcome.Err
		if err == nil && outcome.Body != nil {
			data, err = io.ReadAll(outcome.Body)
		}
		s.checkBytes(core.File{Path: version.File.Path, Fingerprint: core.Fingerprint(files[position].Fingerprint)}, 0, data, err)
		if err != nil {
			return err
		}
	}
	if !slices.Equal(entries, s.treesByRoot[version.File.Fingerprint].entries) {
		s.reportViolation("a read returned the wrong entries of a tree: path %s", version.File.Path)
	}
	recordMark("tree read")
	return nil
}

// reclaimDuringTreeRequests resumes saves, copies and reads after the tree that they rely on was deleted, and the
// watermark has had time to pass that.
func (s *simulation) reclaimDuringTreeRequests(path core.Path) {
	released := make(chan struct{})
	base := s.buildTree(s.changeFiles(choose(s.treeVersions...).entries, 3))
	if s.putTree(context.Background(), path, base) != nil {
		return
	}
	// The child lists of base are registered meanwhile, and the release epochs from its lease become old.
	time.Sleep(time.Duration(choose(0, 1, 3)) * s.tunables.EpochInterval)
	pause, deleted := func() { <-released }, make(chan struct{})
	pauseBriefly := func() { // The evidence may still be above the floor afterwards.
		<-deleted
		time.Sleep(rand.N(2 * s.tunables.EpochInterval))
	}
	var running sync.WaitGroup
	running.Go(func() { s.copyTree(addTreePause(0, choose(pause, pause, pauseBriefly)), path, choose(s.treePaths...)) })
	hasLeases := drawBool(0.6) // A lease keeps the tree for the copy too.
	if hasLeases && drawBool(0.5) {
		running.Go(func() { _ = s.readTree(path, pause) })
	}
	for count := choose(0, 1, 3); hasLeases && count > 0; count-- {
		version := choose(base, s.buildTree(s.changeFiles(base.entries, 1)))
		ctx := stall.NewContextWithin(context.Background(), released, maxTreeSaveSteps)
		running.Go(func() { _ = s.putTree(ctx, choose(s.treePaths...), version) })
	}
	// An upload stalls after the save has gathered the evidence for all else, and no base keeps that.
	uploadSlowly := func() {
		version, ctx := s.buildTree(s.changeFiles(base.entries, 1)), addTreePause(choose(0, 1, 1), choose(pause, pause, pauseBriefly))
		_ = s.putTreeWithBase(ctx, choose(s.treePaths...), treePrefix+"absent", version)
	}
	running.Go(uploadSlowly)
	time.Sleep(drawDuration(10*time.Millisecond, 300*time.Millisecond))
	_ = s.deleteFile(path) // The history holds the outcomes.
	close(deleted)
	time.Sleep(rand.N(2 * s.tunables.EpochInterval))
	running.Go(uploadSlowly) // It may find subtrees that only their deleted parent keeps.
	time.Sleep(drawDuration(s.tunables.EpochInterval, 8*s.tunables.EpochInterval))
	close(released)
	running.Wait()
}

// maxTreeSaveSteps covers the calls of a typical save of a tree.
const maxTreeSaveSteps = 30
