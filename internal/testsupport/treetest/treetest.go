// Package treetest performs a client's requests for trees directly on a trees.Coordinator.
package treetest

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/wutong-build/dedupvol/internal/coordinator/trees"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/tree"
)

// Owner is that of each lease.
const Owner = "token"

// maxRoundCount bounds the requests that answer missing content.
const maxRoundCount = 8

// Build returns the nodes of a tree with a fanout of 4. files maps each name in the root directory to its content.
func Build(files map[string]string) (nodes []*tree.Node, _ error) {
	builder := tree.NewBuilder(func(built *tree.Node) error {
		nodes = append(nodes, built)
		return nil
	})
	builder.SetFanout(4, 1)
	err := builder.Add(tree.Entry{Type: tree.Directory})
	for _, name := range slices.Sorted(maps.Keys(files)) {
		data := []byte(files[name])
		err = cmp.Or(err, builder.Add(tree.Entry{Path: name, Type: tree.File, Size: int64(len(data)), Fingerprint: sha256.Sum256(data)}))
	}
	_, finishErr := builder.Finish(nil)
	return nodes, cmp.Or(err, finishErr)
}

// SaveFiles saves the result of Build at path, with that as its base.
func SaveFiles(ctx context.Context, coordinator *trees.Coordinator, path core.Path, files map[string]string) (core.File, error) {
	nodes, err := Build(files)
	if err != nil {
		return core.File{}, err
	}
	bodies := map[tree.Fingerprint][]byte{}
	for _, content := range files {
		bodies[sha256.Sum256([]byte(content))] = []byte(content)
	}
	save := Save{Target: volume.Target{Path: path}, BasePath: path, Nodes: nodes, MayLink: true}
	save.ReadFile = func(fingerprint tree.Fingerprint) []byte { return bodies[fingerprint] }
	return save.Run(ctx, coordinator)
}

// Save is one save of a tree.
type Save struct {
	Target   volume.Target
	BasePath core.Path
	// Nodes has each node after its children, and so the root last.
	Nodes []*tree.Node
	// ReadFile supplies a file that the cluster has asked for.
	ReadFile func(tree.Fingerprint) []byte
	// MayLink is that of trees.StageRequest. Without it, the save sends all files that its base lacks.
	MayLink bool
	// StreamsFiles sends each file by itself, before its node.
	StreamsFiles bool
	// ChunkSize, if positive, limits the nodes of one request.
	ChunkSize int
}

// Run publishes the tree.
func (s *Save) Run(ctx context.Context, coordinator *trees.Coordinator) (core.File, error) {
	root := s.Nodes[len(s.Nodes)-1]
	request := trees.PublishRequest{
		Target: s.Target, Root: tree.Content{Fingerprint: root.Fingerprint, Size: root.NodeSize}, Owner: Owner, BasePath: s.BasePath,
	}
	result, err := coordinator.Publish(ctx, request)
	if !errors.Is(err, core.ErrContentMissing) {
		return result.File, err
	}
	lease, err := s.StageChanges(ctx, coordinator)
	if err != nil {
		return core.File{}, err
	}
	request.Lease = lease.ID
	for range maxRoundCount {
		result, err = coordinator.Publish(ctx, request)
		missingErr, isMissing := errors.AsType[*trees.MissingError](err)
		if !isMissing {
			break
		}
		if err := s.sendMissing(ctx, lease, missingErr.Missing); err != nil {
			return core.File{}, err
		}
	}
	return result.File, err
}

// StageChanges opens a lease, and stages the nodes that its base lacks.
func (s *Save) StageChanges(ctx context.Context, coordinator *trees.Coordinator) (*trees.Lease, error) {
	lease, err := coordinator.OpenLease(ctx, trees.LeaseRequest{
		Owner: Owner, Path: s.Target.Path, BasePath: s.BasePath, TotalSize: s.Nodes[len(s.Nodes)-1].TotalSize,
	})
	if err != nil {
		return nil, err
	}
	var changed []tree.Summary
	for _, node := range s.Nodes {
		if !isInBase(ctx, lease, node) {
			changed = append(changed, node.Summary)
		}
	}
	chunkSize := len(s.Nodes)
	if s.ChunkSize > 0 {
		chunkSize = s.ChunkSize
	}
	for chunk := range slices.Chunk(changed, chunkSize) {
		if err := s.sendMissing(ctx, lease, trees.Missing{Nodes: chunk}); err != nil {
			return nil, err
		}
	}
	return lease, nil
}

// isInBase returns false if the base cannot be read.
func isInBase(ctx context.Context, lease *trees.Lease, node *tree.Node) bool {
	if lease.Base == nil {
		return false
	}
	reader, err := lease.Base.NewReader(ctx)
	if err != nil {
		return false
	}
	found, _ := reader.FindNode(ctx, node.Level, node.FirstPath)
	return found == node.Summary
}

func (s *Save) sendMissing(ctx context.Context, lease *trees.Lease, missing trees.Missing) (err error) {
	for range maxRoundCount {
		request := trees.StageRequest{MayLink: s.MayLink}
		for _, node := range s.Nodes {
			if slices.ContainsFunc(missing.Nodes, func(summary tree.Summary) bool { return summary.Fingerprint == node.Fingerprint }) {
				request.Nodes = append(request.Nodes, node)
			}
		}
		for _, file := range missing.Files {
			if body := s.ReadFile(file.Fingerprint); !s.StreamsFiles {
				request.Files = append(request.Files, body)
			} else if _, err := lease.PutFile(ctx, file, bytes.NewReader(body)); err != nil {
				return err
			}
		}
		if missing, err = lease.Stage(ctx, request); err != nil || len(missing.Files)+len(missing.Nodes) == 0 {
			return err
		}
	}
	return &trees.MissingError{Missing: missing}
}

// ReadFile returns the member of version at path.
func ReadFile(ctx context.Context, version *trees.Version, path string) ([]byte, error) {
	reader, err := version.NewReader(ctx)
	if err != nil {
		return nil, err
	}
	member, err := reader.Lookup(ctx, path)
	if err != nil {
		return nil, err
	}
	body, err := version.OpenContent(ctx, tree.Content{Fingerprint: member.Fingerprint, Size: member.Size}, volume.Range{Length: member.Size})
	if err != nil {
		return nil, fmt.Errorf("open member %q: %w", path, err)
	}
	defer body.Close()
	return io.ReadAll(body)
}
