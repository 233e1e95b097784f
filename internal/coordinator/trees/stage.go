package trees

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/tree"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

// StageRequest has nodes, and the reasons for which they may name their children. Without MayLink, a child node must be
// in Nodes, held by the lease or part of its base. A file must be in Files or Proven, held, or in the base.
type StageRequest struct {
	// Nodes has each node after those of its children that it includes.
	Nodes []*tree.Node
	// Files are bodies. The lease holds those that none of Nodes names.
	Files [][]byte
	// MayLink lets Nodes name all stored files and subtrees.
	MayLink bool
	// Proven has the files whose proof of possession the caller has verified.
	Proven map[tree.Fingerprint]bool
	// BasePaths has the path in the base of each file that has moved.
	BasePaths map[tree.Fingerprint]string
}

// Missing is what a client must send. Nothing shows whether the cluster has a child that the client may not name.
type Missing struct {
	Files []tree.Content
	// Nodes must follow or accompany Files. A node follows its children.
	Nodes []tree.Summary
}

// Stage verifies and holds each node of request whose children are all available. It stores nothing for the others, so
// Missing includes the bodies that only they name. It neither changes nor retains the bytes of request.
func (l *Lease) Stage(ctx context.Context, request StageRequest) (missing Missing, _ error) {
	defer l.KeepAlive(ctx)()
	bodies := map[tree.Content][]byte{}
	var bodyOrder []tree.Content
	for _, body := range request.Files {
		if file := (tree.Content{Fingerprint: sha256.Sum256(body), Size: int64(len(body))}); file.Size > 0 && bodies[file] == nil {
			bodies[file], bodyOrder = body, append(bodyOrder, file)
		}
	}
	err := l.coordinator.retryFenced(ctx, func(ctx context.Context) error {
		if err := l.checkSave(); err != nil {
			return err
		}
		s := &staging{Lease: l, request: &request, bodies: bodies, bodyOrder: bodyOrder}
		err := s.stageNodes(ctx)
		missing = s.missing
		return err
	})
	return missing, err
}

// PutFile stores and holds a body of any size. declared may have a zero Fingerprint, and core.UnknownSize.
func (l *Lease) PutFile(ctx context.Context, declared tree.Content, body io.Reader) (tree.Content, error) {
	defer l.KeepAlive(ctx)()
	if err := l.checkSave(); err != nil {
		return tree.Content{}, err
	}
	c, fingerprint := l.coordinator, core.Fingerprint(declared.Fingerprint)
	holds, err := l.findHolds(ctx, []namespace.Target{newFileTarget(declared)})
	if err != nil {
		return tree.Content{}, err
	}
	chargeQuota := func(size int64) error {
		if holds.States[0].IsHeld { // A retry adds nothing.
			return nil
		}
		return l.chargeQuota(ctx, &holds.Lease, max(size, 0), 0)
	}
	if err := chargeQuota(declared.Size); err != nil {
		return tree.Content{}, err
	}
	member := c.config.Volume.PutMember(ctx, l.key.Group, fingerprint, declared.Size, body)
	stored := tree.Content{Fingerprint: tree.Fingerprint(member.Fingerprint), Size: member.Size}
	if member.Err == nil && declared.Size == core.UnknownSize {
		member.Err = chargeQuota(stored.Size)
	}
	if member.Err != nil || stored.Size == 0 {
		return stored, member.Err
	}
	isRetry := false
	return stored, c.retryFenced(ctx, func(ctx context.Context) error {
		if isRetry {
			if err := l.checkSave(); err != nil {
				return err
			}
			if member = l.confirmFiles(ctx, []tree.Content{stored})[0]; member.Err != nil {
				return fmt.Errorf("%w: the upload of %s must be repeated (%s)", core.ErrUnavailable, stored.Fingerprint, member.Err.Error())
			}
		}
		found := newMemberEvidence(&member, l.generation)
		isRetry = true
		return l.sendStage(ctx, found.epoch, []namespace.StagedItem{found.newItem(newFileTarget(stored))})
	})
}

func (e evidence) newItem(target namespace.Target) namespace.StagedItem {
	return namespace.StagedItem{Hold: namespace.Hold{Target: target, Mark: e.mark, IsConfirmed: e.isConfirmed}}
}

// chargeQuota charges what the lease would hold with the added sizes. A held file is later part of a leaf.
func (l *Lease) chargeQuota(ctx context.Context, current *namespace.Lease, fileSize, leafSize int64) error {
	size := max(current.FileSize+fileSize, current.LeafSize+leafSize)
	return refuseUnknown(l.coordinator.config.Volume.RaiseCharge(ctx, l.getCharge(), size))
}

func (l *Lease) getCharge() volume.LeaseCharge {
	return volume.LeaseCharge{Owner: l.Path, LeaseID: string(l.ID), Lifetime: l.GetLifetime()}
}
