package simulation

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/tree"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/testsupport/treetest"
)

// A guest is a token without the link grant. It knows all nodes of a stored tree, and has the bytes of only some files.
// Invariant: its lease holds a node only if it has, or may read, every file below that node.
type guest struct {
	*simulation
	token auth.Token
	// stored is the tree at path, unless another client has replaced it since. The guest has ownedShare of its files.
	stored     *treeVersion
	path       core.Path
	ownedShare float64
	mayRead    bool
}

const (
	guestPath  = "guest/tree"
	guestCount = 3
)

// runGuests saves a tree at path, and lets guests try to name it. They link nothing unless the invariant fails.
func (s *simulation) runGuests(path core.Path) {
	// The link's target and the long names make each leaf large enough for a proof.
	entries := []tree.Entry{{Type: tree.Directory}, {Path: "-", Type: tree.Symlink, Target: strings.Repeat("t", wire.MinProofSize)}}
	minSize := choose(8, wire.MinProofSize, wire.MinProofSize)
	for index := range choose(2, 6) {
		content := s.createContent(minSize + rand.IntN(blockSize))
		entries = append(entries, tree.Entry{
			Path: fmt.Sprint(index) + strings.Repeat("n", tree.MaxNameLength-1), Type: tree.File,
			Size: int64(len(content)), Fingerprint: sha256.Sum256(content),
		})
	}
	stored := s.buildTree(entries)
	if s.putTree(context.Background(), path, stored) != nil {
		return
	}
	time.Sleep(rand.N(s.tunables.EpochInterval)) // Its subtrees may be registered meanwhile.
	var guests sync.WaitGroup
	for range guestCount {
		g := &guest{simulation: s, stored: stored, path: path, ownedShare: choose(0, 0.7, 1), mayRead: drawBool(0.3)}
		g.token = auth.NewToken("guest", auth.Read|auth.Write)
		if g.token.Prefixes = []core.Path{guestPath}; g.mayRead {
			g.token.Prefixes = append(g.token.Prefixes, path)
		}
		guests.Go(func() {
			_ = choose(s.instances...).callNodeWithTimeout(context.Background(), treeTimeout, g.sendRequests)
		})
	}
	guests.Wait()
}

func (g *guest) sendRequests(ctx context.Context, n *node.Node) error {
	session := must(access.NewGate(n.Volume, nil).WithTrees(n.Trees).Admit(ctx, &g.token))
	if foreign, err := n.Trees.OpenTree(ctx, treetest.Owner, g.path); err == nil {
		defer foreign.Close(ctx) // After a failure the lease expires.
		if _, err := session.ResumeLease(ctx, string(foreign.ID)); err == nil || errors.Is(err, core.ErrForbidden) {
			g.reportViolation("a token has resumed the lease of another: path %s", g.path)
		}
	}
	g.requireRefusedLink(ctx, session, "")
	return g.stageNodes(ctx, session)
}

// stageNodes offers all that the guest has, and some of what it can derive from the nodes.
func (g *guest) stageNodes(ctx context.Context, session *access.Session) error {
	lease, err := session.OpenTreeSave(ctx, guestPath, string(g.path), core.UnknownSize)
	if err != nil {
		return err
	}
	defer lease.Close(ctx) // After a failure the lease expires.
	isReadable := map[tree.Fingerprint]bool{}
	if base := lease.GetBase(); base != nil && g.mayRead {
		for _, entry := range g.treesByRoot[base.File.Fingerprint].entries {
			isReadable[entry.Fingerprint] = true
		}
	}
	stage := &access.TreeStage{Nodes: g.stored.nodes[choose(0, 0, len(g.stored.nodes)-1):]}
	hasForgedProof, firstForbidden := drawBool(0.3), ""
	for _, entry := range g.stored.entries[2:] {
		switch {
		case drawBool(g.ownedShare):
			g.offerContent(stage, g.readContent(entry.Fingerprint))
		case !isReadable[entry.Fingerprint]:
			if firstForbidden = cmp.Or(firstForbidden, entry.Path); hasForgedProof {
				forged := make([]byte, sha256.Size+entry.Size%sha256.BlockSize)
				file := tree.Content{Fingerprint: entry.Fingerprint, Size: entry.Size}
				stage.Proofs = append(stage.Proofs, access.FileProof{Content: file, Proof: forged})
			}
		}
	}
	for _, built := range g.stored.nodes {
		g.offerContent(stage, built.Data)
	}
	missing, err := lease.Stage(ctx, stage)
	switch isHeld := !slices.Contains(missing.Nodes, g.stored.getRoot().Summary); {
	case err != nil:
		return err
	case isHeld && firstForbidden != "":
		g.reportViolation("a token without the link grant holds a file that it can neither prove nor read: path %s, member %.1s",
			g.path, firstForbidden)
	case isHeld:
		recordMark("guest staged a tree")
	default:
		recordMark("guest was refused a tree")
		g.requireRefusedLink(ctx, session, lease.GetID())
	}
	return nil
}

// offerContent adds content to stage, or a valid proof of it.
func (g *guest) offerContent(stage *access.TreeStage, content []byte) {
	if len(content) < wire.MinProofSize || drawBool(0.3) {
		stage.Files = append(stage.Files, content)
		return
	}
	digest, file := sha256.New(), tree.Content{Fingerprint: sha256.Sum256(content), Size: int64(len(content))}
	digest.Write(content)
	proof := wire.MaskProof(wire.ComputeProof(digest), g.token.Secret, file.Fingerprint.String())
	stage.Proofs = append(stage.Proofs, access.FileProof{Content: file, Proof: proof})
}

// requireRefusedLink takes a lease that does not hold the root or, without one, a guest that may not read the path.
func (g *guest) requireRefusedLink(ctx context.Context, session *access.Session, lease string) {
	if g.mayRead { // A lease holds the root of its base.
		return
	}
	root, write := g.stored.getRoot(), session.PrepareWrite(&access.WriteRequest{Kind: wire.Put, Target: volume.Target{Path: guestPath}})
	session.PublishTree(ctx, &write, tree.Content{Fingerprint: root.Fingerprint, Size: root.NodeSize}, lease, string(g.path))
	if write.Err == nil {
		g.reportViolation("a token without the link grant has linked a tree by its hash: path %s", g.path)
	}
}
