package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/control"
)

// One client uses a prefix whose rule has a size, as a build cache does. For each file that disappears, it requires that
// the rule may have allowed that by the true times of its requests. It shares no code with the rule.

// cachedFile is a path that is created once, with a size that its overwrites keep.
type cachedFile struct {
	path core.Path
	size int64
	// isExempt means that the path is beside the prefix, or under a nested rule.
	isExempt bool
	// attempts has all requests for the path, including the failed ones.
	attempts []span
	// These are the starts of the last acknowledged write, of the last acknowledged request, and of the last such
	// request that has kept the file.
	writtenAt, usedAt, keptAt time.Time
	// lastKeep is the last attempt to keep the file, or the first with an unknown outcome.
	lastKeep *span
	// missedAt is the end of the first request that has found the file absent after an acknowledged write.
	missedAt time.Time
}

// cacheClient is the state of one round.
type cacheClient struct {
	*simulation
	rule  core.Policy
	files []*cachedFile
	// pause is the one period in which the rule is known to be paused. It may have no start or no end yet.
	pause span
}

// startCacheClient sets the rules for a new prefix. It returns nil in the seeds without a cache, and at core.Version4.
func (s *simulation) startCacheClient() *cacheClient {
	if !s.hasCache || s.callAnyNode(func(_ context.Context, n *node.Node) error {
		return n.Endpoint.Versions().Require(core.Version5, "a cache")
	}) != nil {
		return nil
	}
	c := &cacheClient{simulation: s, rule: core.Policy{
		Prefix: core.Path(s.allocateName("cache") + "/"), MaxBytes: choose[int64](2, 8, 16, 24),
		MaxAge: choose(0, 0, drawDuration(time.Second, 3*time.Second)), KeepReportedAge: drawDuration(time.Second, 6*time.Second),
	}}
	if drawBool(0.4) { // The quota is then the lower limit.
		c.rule.QuotaBytes = c.rule.MaxBytes + 12
		c.rule.MaxBytes *= 10
	}
	s.waitUntil("the rules of the cache are set", func() error { return s.callAnyNode(c.setRules) })
	for _, i := range s.instances {
		_ = i.callNode(func(ctx context.Context, n *node.Node) error { return n.Mirror.Refresh(ctx) }) // It may be down.
	}
	if s.hasStripes {
		s.stripeRange(c.rule.Prefix+core.Path(fmt.Sprint(rand.IntN(9))), c.rule.Prefix+":")
	}
	for range cmp.Or(c.rule.QuotaBytes/2, c.rule.MaxBytes) {
		c.createFile()
	}
	return c
}

func (c *cacheClient) runRequests(ctx context.Context) {
	for c != nil && ctx.Err() == nil {
		for range rand.IntN(4) {
			choose(c.createFile, c.createFile, c.overwriteFile, c.readFile, c.readFile, c.keepFiles)()
		}
		if drawBool(0.02) {
			c.togglePause()
		}
		// Each use between a delete and its discovery can excuse the delete.
		for range 1 + rand.IntN(4) {
			core.Sleep(ctx, 100*time.Millisecond)
			c.checkDeletes()
		}
	}
}

// runAfterFaults continues on the converged cluster, where no round of the eviction fails.
func (c *cacheClient) runAfterFaults() {
	if c != nil {
		ctx, cancel := context.WithTimeout(context.Background(), 8*time.Second)
		defer cancel()
		c.runRequests(ctx)
	}
}

func (c *cacheClient) setRules(ctx context.Context, n *node.Node) error {
	nested := core.Policy{Prefix: c.rule.Prefix + "5", MaxAge: 1000 * time.Hour}
	if err := n.Control.UpdatePolicy(ctx, control.RetentionPart, nested); err != nil {
		return err
	}
	return n.Control.UpdatePolicy(ctx, control.RetentionPart|control.QuotaPart, c.rule)
}

// useFiles sends request through a node that knows the rule. request returns an error for each of files.
func (c *cacheClient) useFiles(
	files []*cachedFile, isWrite, isKeep bool, request func(context.Context, *node.Node) []error,
) {
	var errs []error
	attempt := span{start: time.Now()}
	err := choose(c.instances...).sendRequest(func(ctx context.Context, n *node.Node) error {
		if n.Mirror.ListPolicies().FindRetention(c.rule.Prefix) == nil || !n.Endpoint.Versions().IsActive(core.Version5) {
			return errRuleUnknown
		}
		errs = request(ctx, n)
		return nil
	})
	for index, file := range files {
		if attempt.end = (time.Time{}); err == nil && errs[index] == nil {
			attempt.end, file.usedAt = time.Now(), attempt.start
			if isWrite {
				file.writtenAt = attempt.start
			}
			if isKeep {
				file.keptAt = attempt.start
			}
		}
		if err == nil && (errors.Is(errs[index], core.ErrNotFound) || errors.Is(errs[index], core.ErrPrecondition)) {
			c.checkAbsence(file)
		} else if isRefused := err == nil && errors.Is(errs[index], core.ErrQuotaExceeded); !isRefused && !errors.Is(err, errRuleUnknown) {
			if file.attempts = append(file.attempts, attempt); isKeep && (file.lastKeep == nil || !file.lastKeep.end.IsZero()) {
				file.lastKeep = new(attempt)
			}
		}
	}
}

// createFile uses random names, so that the order of the keys differs from that of the uses.
func (c *cacheClient) createFile() {
	number := rand.IntN(100)
	file := &cachedFile{
		path: c.rule.Prefix + core.Path(fmt.Sprintf("%02d-%s", number, c.allocateName("blob"))), size: 1 + rand.Int64N(3),
		isExempt: number/10 == 5 || number == 0,
	}
	if number == 0 {
		file.path = core.Path(strings.Replace(string(file.path), "/", "0", 1))
	}
	c.files = append(c.files, file)
	c.writeFile(file, core.Precondition{MustNotExist: true})
}

func (c *cacheClient) overwriteFile() {
	for _, file := range c.chooseFiles(1) {
		c.writeFile(file, core.Precondition{MustExist: true})
	}
}

func (c *cacheClient) writeFile(file *cachedFile, precondition core.Precondition) {
	target := volume.Target{Path: file.path, Precondition: precondition, IsKept: drawBool(0.15)}
	c.useFiles([]*cachedFile{file}, true, target.IsKept, func(ctx context.Context, n *node.Node) []error {
		body := strings.NewReader(strings.Repeat("c", int(file.size)))
		_, err := n.Volume.Put(ctx, volume.PutRequest{Target: target, Body: body, Size: file.size})
		return []error{err}
	})
}

func (c *cacheClient) readFile() {
	for _, file := range c.chooseFiles(1) {
		c.useFiles([]*cachedFile{file}, false, false, func(ctx context.Context, n *node.Node) []error {
			_, err := n.Volume.Stat(ctx, file.path)
			return []error{err}
		})
	}
}

func (c *cacheClient) keepFiles() {
	files := c.chooseFiles(choose(1, 1, 3))
	c.useFiles(files, false, true, func(ctx context.Context, n *node.Node) (errs []error) {
		var paths []core.Path
		for _, file := range files {
			paths = append(paths, file.path)
		}
		for _, outcome := range n.Volume.KeepAll(ctx, paths) {
			errs = append(errs, outcome.Err)
		}
		return errs
	})
}

// chooseFiles returns up to count files that are not known to be absent.
func (c *cacheClient) chooseFiles(count int) []*cachedFile {
	files := slices.DeleteFunc(slices.Clone(c.files), func(file *cachedFile) bool {
		return file.writtenAt.IsZero() || !file.missedAt.IsZero()
	})
	switch rand.IntN(3) {
	case 0:
		rand.Shuffle(len(files), func(a, b int) { files[a], files[b] = files[b], files[a] })
	case 1: // The least recently used may be about to go.
		slices.SortStableFunc(files, func(a, b *cachedFile) int { return a.usedAt.Compare(b.usedAt) })
	default:
		slices.SortStableFunc(files, func(a, b *cachedFile) int { return b.keptAt.Compare(a.keptAt) })
	}
	return files[:min(count, len(files))]
}

func (c *cacheClient) togglePause() {
	isFirst := c.pause == span{}
	if !isFirst && c.pause.end.IsZero() {
		c.pause.end = time.Now()
	}
	err := choose(c.instances...).sendRequest(func(ctx context.Context, n *node.Node) error {
		return n.Control.SetRulePause(ctx, c.rule.Prefix, isFirst)
	})
	if isFirst {
		if c.pause.start = time.Now(); err != nil {
			c.pause.end = c.pause.start
		}
	}
}

func (c *cacheClient) checkDeletes() {
	var listing core.Listing
	if choose(c.instances...).sendRequest(func(ctx context.Context, n *node.Node) (err error) {
		listing, err = n.Volume.List(ctx, core.ListRequest{Prefix: core.Path(strings.TrimSuffix(string(c.rule.Prefix), "/"))})
		return err
	}) != nil {
		return
	}
	for _, file := range c.files {
		if !slices.ContainsFunc(listing.Files, func(listed core.File) bool { return listed.Path == file.path }) {
			c.checkAbsence(file)
		}
	}
}

func (c *cacheClient) checkAbsence(file *cachedFile) {
	if file.writtenAt.IsZero() || !file.missedAt.IsZero() {
		return
	}
	recordMark("a cached file was deleted")
	file.missedAt = time.Now()
	if reason := c.findReasonToKeep(file); reason != "" {
		c.reportLoss("retention deleted a cached file that its rule keeps: %s: %s, under %+v", file.path, reason, c.rule)
	}
}

// findReasonToKeep returns "" if the rule may have allowed the delete of file.
func (c *cacheClient) findReasonToKeep(file *cachedFile) string {
	tolerance := clockTolerance
	if c.hasClockJumped {
		tolerance = jumpedClockTolerance
	}
	switch {
	case file.isExempt:
		return "the rule does not cover it"
	case file.missedAt.Sub(file.keptAt) < c.rule.KeepReportedAge-tolerance:
		return fmt.Sprintf("it was reported %s before", file.missedAt.Sub(file.keptAt))
	case !c.pause.start.IsZero() && c.pause.start.Before(file.writtenAt.Add(-tolerance)) && c.pause.end.IsZero():
		return "the rule was paused"
	case c.rule.MaxAge > 0 && file.missedAt.Sub(file.writtenAt) >= c.rule.MaxAge-tolerance:
		return ""
	}
	if total, limit := c.sumLaterFiles(file), c.computeLowestLimit(); total <= limit {
		return fmt.Sprintf("it and the files that were used later have %d bytes, and may have %d", total, limit)
	}
	return ""
}

// computeLowestLimit returns the size, or nine tenths of the least room that the nested rule has left under the quota.
func (c *cacheClient) computeLowestLimit() int64 {
	if c.rule.QuotaBytes == 0 {
		return c.rule.MaxBytes
	}
	room := c.rule.QuotaBytes
	for _, file := range c.files {
		if file.isExempt && file.path.HasPrefix(c.rule.Prefix) && len(file.attempts) > 0 {
			room -= file.size
		}
	}
	return min(room*9/10, c.rule.MaxBytes)
}

// sumLaterFiles returns the size of evicted, and of all files whose recorded use may be later than its own. Under a
// quota, that includes the files that may have been kept.
func (c *cacheClient) sumLaterFiles(evicted *cachedFile) (total int64) {
	resolution := min(evicted.missedAt.Sub(evicted.writtenAt)/10, time.Second) + 100*time.Millisecond
	if !evicted.keptAt.IsZero() || slices.ContainsFunc(evicted.attempts, func(attempt span) bool { return attempt.end.IsZero() }) {
		resolution = max(resolution, c.rule.KeepReportedAge/3)
	}
	recordedAt := slices.MaxFunc([]time.Time{evicted.writtenAt, evicted.usedAt.Add(-resolution)}, time.Time.Compare)
	for _, file := range c.files {
		// Clocks that disagree can date a use far too late.
		isLater := c.hasClockJumped || slices.ContainsFunc(file.attempts, func(attempt span) bool {
			return !attempt.hasEndedBefore(recordedAt.Add(-2 * clockTolerance))
		})
		if c.rule.QuotaBytes > 0 && file.lastKeep != nil {
			isLater = isLater || !file.lastKeep.hasEndedBefore(evicted.writtenAt.Add(-2*(c.rule.KeepReportedAge+clockTolerance)))
		}
		if isLater && !file.isExempt && (file.missedAt.IsZero() || file.missedAt.After(evicted.writtenAt)) {
			total += file.size
		}
	}
	return total
}
