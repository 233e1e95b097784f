package backup

import (
	"bytes"
	"context"
	"io"
	"slices"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/core/tree"
)

// treeReadParallelism bounds the blocks of one tree that are in memory.
const treeReadParallelism = 4

// copyTree stores the tree listed unless this run has, or else a later version of its path.
func (c *creator) copyTree(ctx context.Context, listed *client.File) (copied *treeRecord, err error) {
	for isOwnCopy := false; !isOwnCopy; { // As in copyContent, only the success of a concurrent copy counts.
		if rootSize, isCopied := c.rootSizes.Get(listed.SHA256); isCopied {
			return &treeRecord{File: *listed, RootSize: rootSize}, nil
		}
		_, _, _ = c.copies.Do("tree "+listed.SHA256, func() (any, error) {
			isOwnCopy, err = true, c.runForTree(ctx, func() (err error) {
				copied, err = c.copyCurrentTree(ctx, listed.Path)
				return err
			})
			return nil, nil
		})
	}
	return copied, err
}

// copyCurrentTree looks for every content in the store, because a stored node may come from an ordinary file or from an
// interrupted run.
func (c *creator) copyCurrentTree(ctx context.Context, path string) (*treeRecord, error) {
	opened, err := c.remote.OpenTree(ctx, path, &client.TreeOptions{Parallelism: treeReadParallelism})
	if err != nil {
		return nil, err
	}
	defer opened.Close()
	generated, err := opened.ReadNodes(ctx)
	if err != nil {
		return nil, err
	}
	times, err := opened.ReadTimes(ctx)
	if err != nil {
		return nil, err
	}
	if times != nil {
		generated = append(generated, tree.EncodeTimes(times))
	}
	err = c.runForItems(ctx, len(generated), func(ctx context.Context, index int) error {
		item := describeBytes(generated[index])
		isMissing, err := c.checkMissingMember(ctx, item)
		if isMissing {
			err = c.storeCopy(ctx, item, bytes.NewReader(generated[index]))
		}
		return err
	})
	if err == nil {
		err = c.copyMembers(ctx, opened)
	}
	if err != nil {
		return nil, err
	}
	c.rootSizes.Add(opened.SHA256, int64(len(generated[0])))
	return &treeRecord{File: opened.File, RootSize: int64(len(generated[0]))}, nil
}

func (c *creator) checkMissingMember(ctx context.Context, item content) (bool, error) {
	if c.stored.Contains(item) {
		return false, nil
	}
	return c.checkMissing(ctx, item)
}

// copyMembers stores the files of opened that the store lacks.
func (c *creator) copyMembers(ctx context.Context, opened *client.Tree) error {
	members, err := opened.ListPart(ctx, "")
	if err != nil {
		return err
	}
	isListed := map[client.Fingerprint]bool{}
	members = slices.DeleteFunc(members, func(member client.TreeMember) bool {
		isSkipped := member.Size == 0 || isListed[member.Fingerprint]
		isListed[member.Fingerprint] = true
		return isSkipped
	})
	isMissing := make([]bool, len(members))
	err = c.runForItems(ctx, len(members), func(ctx context.Context, index int) (err error) {
		isMissing[index], err = c.checkMissingMember(ctx, describeMember(members[index].Fingerprint, members[index].Size))
		return err
	})
	if err != nil {
		return err
	}
	var small, large []client.TreeMember
	for index, member := range members {
		if isMissing[index] && member.Size > maxSmallSize {
			large = append(large, member)
		} else if isMissing[index] {
			small = append(small, member)
		}
	}
	err = opened.ReadMembers(ctx, small, func(visitAll func(client.TreeVisitor) error) error { return c.copyBlock(ctx, visitAll) })
	if err != nil {
		return err
	}
	return c.runParallel(ctx, len(large), func(ctx context.Context, index int) error {
		return retryInterrupted(ctx, func() error {
			return c.runLargeTransfer(ctx, func() error { return c.copyLargeMember(ctx, opened, large[index]) })
		})
	})
}

// copyBlock writes the small files of one block in parallel.
func (c *creator) copyBlock(ctx context.Context, visitAll func(client.TreeVisitor) error) error {
	var items []content
	var contents [][]byte
	err := visitAll(func(member *client.TreeMember, source io.Reader) error {
		data := make([]byte, member.Size)
		items, contents = append(items, describeMember(member.Fingerprint, member.Size)), append(contents, data)
		_, err := io.ReadFull(source, data)
		return err
	})
	if err != nil {
		return err
	}
	return c.runForItems(ctx, len(items), func(ctx context.Context, index int) error {
		return c.storeCopy(ctx, items[index], bytes.NewReader(contents[index]))
	})
}

func (c *creator) copyLargeMember(ctx context.Context, opened *client.Tree, member client.TreeMember) error {
	reader, err := opened.OpenFile(ctx, member)
	if err != nil {
		return err
	}
	defer reader.Close()
	return c.storeCopy(ctx, describeMember(member.Fingerprint, member.Size), reader)
}
