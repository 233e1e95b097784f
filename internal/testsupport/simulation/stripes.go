package simulation

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// stripeWorkload is the state of the client that stripes ranges.
type stripeWorkload struct {
	hasStripes bool
	// growingPaths are those that the client has used. They have a history, as those of the other clients do.
	growingPaths []core.Path
}

// stripeRange tries once to stripe the paths from start up to end, as the balancer may at any time.
func (s *simulation) stripeRange(start, end core.Path) {
	_ = choose(s.instances...).sendRequest(func(ctx context.Context, n *node.Node) error {
		striped, err := namespace.NewClient(n.Router).StripeRange(ctx, shard.KeyRange{Start: shard.Key(start), End: shard.Key(end)})
		s.logger.Info("stripe", "start", striped.Start, "end", striped.End, "error", err)
		return err
	})
}

// stripeClientPaths stripes a random part of the paths of the other clients, as far as those have no rows.
func (s *simulation) stripeClientPaths(retained *retentionClient) {
	path := choose(s.paths...)
	s.stripeRange(path+choose[core.Path]("", "/"), choose(path+"0", trashPrefix+"5"))
	s.stripeRange(treePrefix+core.Path(fmt.Sprint(rand.IntN(2))), treePrefix+":")
	if retained != nil {
		s.stripeRange(retained.rule.Prefix+core.Path(fmt.Sprint(rand.IntN(5))), retained.rule.Prefix+":")
	}
}

// runStripeClient stripes ranges during the faults. It returns at once in the seeds without stripes.
func (s *simulation) runStripeClient(ctx context.Context, retained *retentionClient) {
	for s.hasStripes && core.Sleep(ctx, drawDuration(200*time.Millisecond, 2*time.Second)) {
		if drawBool(0.3) {
			s.stripeClientPaths(retained)
		} else {
			s.stripeNewDirectory()
		}
	}
}

// stripeNewDirectory stripes a directory while two clients begin to use it.
func (s *simulation) stripeNewDirectory() {
	directory := trashPrefix + core.Path(s.allocateName("growing")+"/")
	paths := []core.Path{directory + "1/a", directory + "1/b", directory + "2"}
	s.growingPaths = append(s.growingPaths, paths...)
	listStale := s.newStaleListing(directory)
	var clients sync.WaitGroup
	for range 2 {
		clients.Go(func() {
			for range 4 {
				time.Sleep(drawDuration(time.Millisecond, 200*time.Millisecond))
				_ = choose(s.putFile, s.putFile, s.deleteFile, s.getFile, s.listFile, listStale)(choose(paths...))
			}
		})
	}
	time.Sleep(drawDuration(time.Millisecond, 100*time.Millisecond))
	s.stripeRange(directory, directory+":")
	clients.Wait()
}

// newStaleListing returns a listFile of directory whose router knows only the present shards.
func (s *simulation) newStaleListing(directory core.Path) func(core.Path) error {
	n := choose(s.instances...).getNode()
	if n == nil {
		return s.listFile
	}
	descriptors := n.Router.Map().List(shard.Namespace)
	return func(path core.Path) error {
		return s.runRead(path, func(ctx context.Context, n *node.Node) (core.File, error) {
			shards := &routing.Map{}
			for _, descriptor := range descriptors {
				shards.Update(descriptor)
			}
			listing, err := namespace.NewClient(n.Router.WithMap(shards)).List(ctx, core.ListRequest{Prefix: directory})
			if index := slices.IndexFunc(listing.Files, func(file core.File) bool { return file.Path == path }); index >= 0 {
				return listing.Files[index], nil
			}
			return core.File{}, cmp.Or(err, core.ErrNotFound)
		})
	}
}

// getStoredPath requires that n has just resolved path.
func getStoredPath(n *node.Node, path core.Path) core.Path {
	return core.Path(n.Router.Map().LocateKey(shard.Namespace, shard.Key(path)))
}

// checkStripes requires, of a converged cluster, that each link is where its path leads, and that pages of any length
// list each file and each directory once.
func checkStripes(ctx context.Context, n *node.Node) error {
	var stored []core.Path
	for links, err := range namespace.NewClient(n.Router).ScanLinks(ctx) {
		if err != nil {
			return err
		}
		for _, link := range links {
			key := core.Path(link.Key)
			if expected := getStoredPath(n, key.TrimStripe()); expected != key {
				return fmt.Errorf("a link is stored as %q, and its path leads to %q", key, expected)
			}
			if key = key.TrimStripe(); key.HasPrefix(trashPrefix) && !namespace.IsTrashed(link.Row) {
				stored = append(stored, key)
			}
		}
	}
	return checkPages(ctx, n, stored)
}

// checkPages compares a listing of trashPrefix with paths.
func checkPages(ctx context.Context, n *node.Node, paths []core.Path) error {
	request := core.ListRequest{Prefix: trashPrefix, Delimiter: choose("", "/"), Limit: choose(1, 3, 10)}
	for index, path := range paths {
		if directory, isNested := (namespace.Siblings{Prefix: trashPrefix}).FindDirectory(path); isNested && request.Delimiter != "" {
			paths[index] = directory
		}
	}
	slices.Sort(paths)
	var listed []core.Path
	for isFirst := true; isFirst || request.After != ""; isFirst = false {
		page, err := n.Volume.List(ctx, request)
		if err != nil {
			return err
		}
		items := slices.Clone(page.Prefixes)
		for _, file := range page.Files {
			items = append(items, file.Path)
		}
		slices.Sort(items)
		listed, request.After = append(listed, items...), page.Next
	}
	if paths = slices.Compact(paths); !slices.Equal(listed, paths) {
		return fmt.Errorf("pages of %d items list %q, and the shards have %q", request.Limit, listed, paths)
	}
	return nil
}
