package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/control"
)

// One client writes, restores, reads and deletes files under a retention rule. For each other one that disappears,
// it requires that the rule may have allowed that by the true times of its requests. It shares no code with the rule.

const (
	// clockTolerance covers the 100 ms by which clocks count as equal. jumpedClockTolerance adds the second for which a
	// leader relies on the reports from before a jump.
	clockTolerance       = 150 * time.Millisecond
	jumpedClockTolerance = clockTolerance + time.Second
)

const retainedPrefix = "retained"

var errRuleUnknown = errors.New("the node does not know the rule yet")

// span holds the true times between which a request took effect. end is zero if it may do so at any time, or never.
type span struct{ start, end time.Time }

func (s span) hasEndedBefore(limit time.Time) bool { return !s.end.IsZero() && s.end.Before(limit) }

// retainedFile is a path that is created once. All later writes require that it exists.
type retainedFile struct {
	path, directory core.Path
	// creation is the first write, which is also in restores if it is one.
	creation         span
	isRestoredAtOnce bool
	// writes, restores and reads hold the acknowledged requests. writes includes restores.
	writes, restores, reads []span
	// deletion is the client's delete. Its start is zero without one.
	deletion span
	// missedAt is the end of the first listing that lacked the file.
	missedAt  time.Time
	isChecked bool
}

// retentionClient is the state of one round.
type retentionClient struct {
	*simulation
	rule  core.Policy
	files []*retainedFile
	// pauses has the periods in which the rule is known to be paused. The last may have no end yet.
	pauses []span
	// mayResume is set after a resumption with an unknown outcome, which may still apply.
	mayResume bool
}

// startRetentionClient sets a rule for a new prefix, in the seeds that have one. It returns nil in the others.
func (s *simulation) startRetentionClient() *retentionClient {
	if !s.hasRetention {
		return nil
	}
	c := &retentionClient{simulation: s, rule: core.Policy{
		Prefix: core.Path(s.allocateName(retainedPrefix) + "/"), MaxAge: drawDuration(time.Second, 3*time.Second),
		KeepLastCount: choose(0, 1, 1, 2), IsSinceRead: drawBool(0.3),
	}}
	s.waitUntil("the retention rule is set", func() error {
		return s.callAnyNode(func(ctx context.Context, n *node.Node) error {
			return n.Control.UpdatePolicy(ctx, control.RetentionPart, c.rule)
		})
	})
	return c
}

func (c *retentionClient) runRequests(ctx context.Context) {
	for c != nil && core.Sleep(ctx, drawDuration(50*time.Millisecond, 500*time.Millisecond)) {
		c.checkDeletes()
		choose(c.createDirectory, c.createDirectory, c.addFile, c.rewriteFile, c.readFile, c.readFile, c.togglePause,
			c.replaceFiles)()
	}
}

// timeRequest returns a span without an end if the request has failed.
func (c *retentionClient) timeRequest(request nodeFunction) span {
	timed := span{start: time.Now()}
	if choose(c.instances...).sendRequest(request) == nil {
		timed.end = time.Now()
	}
	return timed
}

// chooseFile returns nil if no file is known to exist.
func (c *retentionClient) chooseFile() *retainedFile {
	existing := slices.DeleteFunc(slices.Clone(c.files), func(file *retainedFile) bool {
		return len(file.writes) == 0 || !file.missedAt.IsZero() || file.isChecked
	})
	if len(existing) == 0 {
		return nil
	}
	return choose(existing...)
}

// createDirectory uses random names, so that the order of the keys differs from that of the creations.
func (c *retentionClient) createDirectory() {
	c.createFile(c.rule.Prefix + core.Path(fmt.Sprintf("%02d-%s/", rand.IntN(100), c.allocateName("directory"))))
}

func (c *retentionClient) addFile() {
	if sibling := c.chooseFile(); sibling != nil {
		c.createFile(sibling.directory)
	}
}

func (c *retentionClient) createFile(directory core.Path) {
	file := &retainedFile{
		path: directory + core.Path(c.allocateName("file")), directory: directory, isRestoredAtOnce: drawBool(0.35),
	}
	file.creation = c.writeFile(file, core.Precondition{MustNotExist: true}, file.isRestoredAtOnce)
	c.files = append(c.files, file)
}

// replaceFiles adds a file to a directory, and deletes its other files.
func (c *retentionClient) replaceFiles() {
	sibling := c.chooseFile()
	if sibling == nil {
		return
	}
	c.createFile(sibling.directory)
	for _, file := range c.files[:len(c.files)-1] {
		if file.directory != sibling.directory || file.isChecked || !file.missedAt.IsZero() {
			continue
		}
		file.isChecked = true
		file.deletion = c.timeRequest(func(ctx context.Context, n *node.Node) error {
			if !n.Endpoint.Versions().IsActive(core.Version5) {
				return core.ErrVersionInactive
			}
			return n.Volume.Delete(ctx, volume.DeleteRequest{Path: file.path})
		})
	}
}

func (c *retentionClient) rewriteFile() {
	if file := c.chooseFile(); file != nil {
		c.writeFile(file, core.Precondition{MustExist: true}, drawBool(0.5))
	}
}

// writeFile gives a restore any modification time.
func (c *retentionClient) writeFile(file *retainedFile, precondition core.Precondition, isRestore bool) span {
	target := volume.Target{Path: file.path, Precondition: precondition}
	if isRestore {
		offset := drawDuration(time.Millisecond, 1000*time.Hour)
		target.Modified, target.Created = core.NewTimestamp(time.Now().Add(choose(offset, -offset))), core.NeverCreated
	}
	write := c.timeRequest(func(ctx context.Context, n *node.Node) error {
		_, err := n.Volume.Link(ctx, volume.LinkRequest{Target: target, Fingerprint: core.EmptyFingerprint})
		return err
	})
	if !write.end.IsZero() {
		if file.writes = append(file.writes, write); isRestore {
			file.restores = append(file.restores, write)
		}
	}
	c.logger.Info("retained file written", "path", file.path, "is_restore", isRestore, "is_acknowledged", !write.end.IsZero())
	return write
}

func (c *retentionClient) readFile() {
	file := c.chooseFile()
	if file == nil || !c.rule.IsSinceRead {
		return
	}
	read := c.timeRequest(func(ctx context.Context, n *node.Node) error {
		if n.Mirror.ListPolicies().FindRetention(file.path) == nil {
			return errRuleUnknown
		}
		_, err := n.Volume.Stat(ctx, file.path)
		return err
	})
	if !read.end.IsZero() {
		file.reads = append(file.reads, read)
	}
}

func (c *retentionClient) togglePause() {
	last := len(c.pauses) - 1
	isPaused := last >= 0 && c.pauses[last].end.IsZero()
	if !isPaused && drawBool(0.6) {
		return
	} else if isPaused {
		c.pauses[last].end = time.Now()
	}
	change := c.timeRequest(func(ctx context.Context, n *node.Node) error {
		return n.Control.SetRulePause(ctx, c.rule.Prefix, !isPaused)
	})
	switch {
	case isPaused:
		c.mayResume = c.mayResume || change.end.IsZero()
	case !change.end.IsZero() && !c.mayResume:
		c.pauses = append(c.pauses, span{start: change.end})
	}
}

// checkDeletes lists the files, and checks those that an earlier listing has missed. Whatever this one has existed
// since its creation, and so before those deletes.
func (c *retentionClient) checkDeletes() {
	if c == nil {
		return
	}
	var listing core.Listing
	listed := c.timeRequest(func(ctx context.Context, n *node.Node) (err error) {
		listing, err = n.Volume.List(ctx, core.ListRequest{Prefix: c.rule.Prefix})
		return err
	})
	if listed.end.IsZero() {
		return
	}
	isListed := map[core.Path]bool{}
	for _, file := range listing.Files {
		isListed[file.Path] = true
	}
	for _, file := range c.files {
		switch {
		case isListed[file.path] || len(file.writes) == 0 || file.isChecked:
		case file.missedAt.IsZero():
			file.missedAt = listed.end
		default:
			recordMark("retention deleted a file")
			if file.isChecked = true; c.findReasonToKeep(file, isListed) != "" {
				c.reportLoss("retention deleted a file that its rule keeps: %s: %s, under %+v",
					file.path, c.findReasonToKeep(file, isListed), c.rule)
			}
		}
	}
}

// findReasonToKeep returns "" if the rule may have allowed the delete of file.
func (c *retentionClient) findReasonToKeep(file *retainedFile, isListed map[core.Path]bool) string {
	tolerance := clockTolerance
	if c.hasClockJumped {
		tolerance = jumpedClockTolerance
	}
	lastWrite := file.writes[len(file.writes)-1].start
	lastUse := lastWrite
	if len(file.reads) > 0 {
		lastUse = slices.MaxFunc([]time.Time{lastUse, file.reads[len(file.reads)-1].start}, time.Time.Compare)
	}
	// The scan that has deleted the file began after expiry, and so saw each request that had ended by then.
	expiry := lastUse.Add(c.rule.MaxAge - tolerance)
	isPausedSinceExpiry := func(pause span) bool { return pause.start.Before(expiry) && !pause.hasEndedBefore(file.missedAt) }
	switch {
	case file.missedAt.Before(expiry):
		return fmt.Sprintf("it was used %s before", file.missedAt.Sub(lastUse))
	case slices.ContainsFunc(c.pauses, isPausedSinceExpiry):
		return "the rule was paused"
	case c.rule.KeepLastCount == 0:
		return ""
	}
	for _, other := range c.files {
		for _, write := range other.writes {
			if other.directory == file.directory && other.deletion.start.IsZero() && write.hasEndedBefore(expiry) && write.start.After(lastWrite) {
				lastWrite = write.start
			}
		}
	}
	if age := file.missedAt.Sub(lastWrite); age < c.rule.MaxAge-tolerance {
		return fmt.Sprintf("its directory was written %s before", age)
	}
	if count := c.countLaterDirectories(file, lastWrite.Add(-tolerance), expiry, isListed); count < c.rule.KeepLastCount {
		return fmt.Sprintf("only %d directories were created after the last write to its own", count)
	}
	return ""
}

// countLaterDirectories counts the siblings of the directory of deleted that a scan after expiry may have found to be
// created after lastWrite.
func (c *retentionClient) countLaterDirectories(
	deleted *retainedFile, lastWrite, expiry time.Time, isListed map[core.Path]bool,
) (count int) {
	mayBeLater, isExcluded := map[core.Path]bool{}, map[core.Path]bool{deleted.directory: true}
	for _, file := range c.files {
		isOlder := file.creation.hasEndedBefore(lastWrite)
		isRestored := len(file.restores) > 0 && file.restores[0].hasEndedBefore(expiry)
		if !isOlder && !isRestored && !file.isRestoredAtOnce && file.creation.start.Before(deleted.missedAt) {
			mayBeLater[file.directory] = true
		} else if (isOlder || isRestored) && (isListed[file.path] || c.hasOutlivedDelete(file, isListed)) {
			isExcluded[file.directory] = true
		}
	}
	for directory := range mayBeLater {
		if !isExcluded[directory] {
			count++
		}
	}
	return count
}

// hasOutlivedDelete reports whether the client has deleted deleted, and its directory has not been empty since.
func (c *retentionClient) hasOutlivedDelete(deleted *retainedFile, isListed map[core.Path]bool) bool {
	return !deleted.deletion.end.IsZero() && slices.ContainsFunc(c.files, func(file *retainedFile) bool {
		return file.directory == deleted.directory && isListed[file.path] &&
			file.creation.hasEndedBefore(deleted.deletion.start.Add(time.Nanosecond))
	})
}
