package access

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/coordinator/trees"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/tree"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

// WithTrees lets the sessions of g use directory trees, and returns g. It must precede the first request.
func (g *Gate) WithTrees(coordinator *trees.Coordinator) *Gate {
	g.trees, g.bases = coordinator, newBaseCache()
	return g
}

// TreeLease is a lease whose token has the read grant on its base, and the write grant on its target.
type TreeLease struct {
	session *Session
	lease   *trees.Lease
}

// ResolveTree begins a short read of the tree at path. It requires the read grant.
func (s *Session) ResolveTree(ctx context.Context, path string) (*trees.Version, error) {
	parsed, err := s.AuthorizePath(auth.Read, path)
	if err != nil {
		return nil, err
	}
	return s.gate.trees.ResolveTree(ctx, parsed)
}

// OpenTree is ResolveTree for a read that must outlast an overwrite or a delete.
func (s *Session) OpenTree(ctx context.Context, path string) (TreeLease, error) {
	parsed, err := s.AuthorizePath(auth.Read, path)
	if err != nil {
		return TreeLease{}, err
	}
	lease, err := s.gate.trees.OpenTree(ctx, s.token.ID, parsed)
	return TreeLease{s, lease}, err
}

// OpenTreeSave begins a save at path, which requires the write grant. It ignores a base that is empty, or that the token
// may not read. totalSize may be core.UnknownSize.
func (s *Session) OpenTreeSave(ctx context.Context, path, base string, totalSize int64) (_ TreeLease, err error) {
	request := trees.LeaseRequest{Owner: s.token.ID, TotalSize: totalSize}
	if request.Path, err = s.AuthorizePath(auth.Write, path); err != nil {
		return TreeLease{}, err
	}
	if request.BasePath, err = s.selectBase(base); err != nil {
		return TreeLease{}, err
	}
	if totalSize < 0 && totalSize != core.UnknownSize || totalSize > tree.MaxTotalSize {
		return TreeLease{}, fmt.Errorf("%w: total size %d is not between 0 and %d", core.ErrInvalid, totalSize, int64(tree.MaxTotalSize))
	}
	lease, err := s.gate.trees.OpenLease(ctx, request)
	return TreeLease{s, lease}, err
}

// selectBase returns an empty path for a forbidden base, whose existence the answer must not reveal.
func (s *Session) selectBase(text string) (core.Path, error) {
	base, err := core.ParsePrefix(text)
	if err != nil {
		return "", fmt.Errorf("base: %w", err)
	}
	if !s.token.HasGrantOn(auth.Read, base) {
		return "", nil
	}
	return base, nil
}

// ResumeLease returns a lease that the token has opened on any node, or trees.ErrLeaseEnded.
func (s *Session) ResumeLease(ctx context.Context, id string) (TreeLease, error) {
	lease, err := s.gate.trees.ResumeLease(ctx, s.token.ID, trees.LeaseID(id))
	if err == nil && lease.Path != "" {
		err = s.token.Authorize(auth.Write, lease.Path)
	}
	if err == nil && lease.Base != nil {
		err = s.token.Authorize(auth.Read, lease.Base.File.Path)
	}
	if err != nil {
		return TreeLease{}, err
	}
	return TreeLease{s, lease}, nil
}

// ResumeBase is ResumeLease for a read of the base. It may succeed for leaseCacheLifetime after the lease has ended.
func (s *Session) ResumeBase(ctx context.Context, id string) (*trees.Version, error) {
	return s.gate.bases.getBase(ctx, leaseKey{s.token.ID, id}, func() (*trees.Version, error) {
		lease, err := s.ResumeLease(ctx, id)
		if err != nil {
			return nil, err
		}
		if lease.GetBase() == nil {
			return nil, fmt.Errorf("%w: the lease has no base to read", core.ErrInvalid)
		}
		return lease.GetBase(), nil
	})
}

// GetID returns the argument of ResumeLease.
func (l TreeLease) GetID() string { return string(l.lease.ID) }

// GetBase returns the tree that the lease keeps readable, or nil.
func (l TreeLease) GetBase() *trees.Version { return l.lease.Base }

// GetLifetime returns the time after which the lease expires, unless it is used for a write or renewed.
func (l TreeLease) GetLifetime() time.Duration { return l.lease.GetLifetime() }

// CanLink reports whether the save may name all stored content.
func (l TreeLease) CanLink() bool {
	return l.lease.Path != "" && l.session.token.HasGrantOn(auth.Link, l.lease.Path)
}

// Renew postpones the expiry.
func (l TreeLease) Renew(ctx context.Context) error { return l.lease.Renew(ctx) }

// KeepAlive renews the lease until stop is called.
func (l TreeLease) KeepAlive(ctx context.Context) (stop func()) { return l.lease.KeepAlive(ctx) }

// Close releases what only the lease keeps. After an error, its expiry does that.
func (l TreeLease) Close(ctx context.Context) error {
	defer l.session.gate.bases.entries.Remove(leaseKey{l.session.token.ID, l.GetID()})
	return l.lease.Close(ctx)
}

// PutFile stores and holds a body of any size. It always reads the body, and reveals no deduplication.
func (l TreeLease) PutFile(ctx context.Context, declared tree.Content, body io.Reader) (tree.Content, error) {
	return l.lease.PutFile(ctx, declared, body)
}

// TreeStage is one step of a save. Its nodes may name what the lease holds, what its base has, and the files below.
type TreeStage struct {
	// Nodes has each node after those of its children that it includes.
	Nodes []*tree.Node
	// Files are bodies. The lease holds those that none of Nodes names.
	Files  [][]byte
	Proofs []FileProof
	// BasePaths has the path in the base of each file that has moved.
	BasePaths map[tree.Fingerprint]string
}

// FileProof is a masked proof of possession. One of a node's bytes proves nothing below that node.
type FileProof struct {
	tree.Content
	Proof []byte
}

// Stage holds each node that lacks no child, and returns what the others lack. Without the link grant, the result does
// not show whether the cluster has a child that the request has not proven.
func (l TreeLease) Stage(ctx context.Context, stage *TreeStage) (trees.Missing, error) {
	request := trees.StageRequest{
		Nodes: stage.Nodes, Files: stage.Files, BasePaths: stage.BasePaths, MayLink: l.CanLink(),
		Proven: make(map[tree.Fingerprint]bool, len(stage.Proofs)),
	}
	for _, file := range stage.Proofs {
		err := l.session.authorizeContent(l.lease.Path, core.Fingerprint(file.Fingerprint), file.Size, file.Proof)
		if err == nil {
			request.Proven[file.Fingerprint] = true
		} else if !errors.Is(err, core.ErrContentMissing) { // A file that is too short for a proof needs its bytes.
			return trees.Missing{}, err
		}
	}
	return l.lease.Stage(ctx, request)
}

// PublishTree points the path of write, which is a wire.Put, at a tree, and sets its outcome. The lease with the ID
// lease must hold root. If that is empty, the tree at base must have that root, and the token the read grant on it.
func (s *Session) PublishTree(ctx context.Context, write *Write, root tree.Content, lease, base string) {
	if write.Err = write.refusal; write.Err != nil {
		return
	}
	if write.kind != wire.Put {
		write.Err = fmt.Errorf("%w: a %s cannot publish a tree", core.ErrInvalid, write.kind)
		return
	}
	request := trees.PublishRequest{Target: write.target, Root: root, Owner: s.token.ID, Lease: trees.LeaseID(lease)}
	if lease == "" {
		if request.BasePath, write.Err = s.selectBase(base); write.Err != nil {
			return
		}
	}
	write.fingerprint = core.Fingerprint(root.Fingerprint)
	write.SaveResult, write.Err = s.gate.trees.Publish(ctx, request)
	s.LoadIdempotentResult(ctx, write)
}
