package namespace

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// Each shard holds the protections in its own log, and checks them when it applies a delete or an overwrite.
// The coordinator's copy of the control state plays no part, so a stale one cannot bypass them. A set replaces
// only an older one, in a merge too, so the version that governs a key only rises.

const protectionCheckInterval = 5 * time.Second

// PolicySource returns a node's possibly stale copy of the policies.
type PolicySource func() (core.Policies, core.PolicyVersion)

func (source PolicySource) getProtections() protectionSet {
	policies, version := source()
	return protectionSet{Version: version, Policies: policies.Select((*core.Policy).HasProtection)}
}

// InstallProtections returns once the protections of source, or newer ones, govern everything under prefix.
func (c Client) InstallProtections(ctx context.Context, source PolicySource, prefix core.Path) error {
	protections := source.getProtections()
	_, errs := rangeOperation[protectionSet, shard.Key]{
		callBatch:   protectCommand.CallBatch,
		newRequest:  func(shard.Key) protectionSet { return protections },
		getShardEnd: func(end shard.Key) shard.Key { return end },
	}.callPaths(ctx, c, listCoveredRanges(prefix))
	return cmp.Or(errs...)
}

// followProtections is the task that completes a failed InstallProtections, or repeats one that a forced
// recovery has lost.
func (source PolicySource) followProtections(ctx context.Context, leader *multiraft.Leader) {
	var confirmed core.PolicyVersion
	for isLeading := true; isLeading; isLeading = core.Sleep(ctx, core.ComputeTickDelay(protectionCheckInterval)) {
		if _, version := source(); version == confirmed {
			continue
		}
		var installed shardSetting
		current := source.getProtections()
		err := leader.Read(func(reader *fsm.Reader) { reader.GetSetting(&installed) })
		switch {
		case err != nil:
		case !current.Version.IsAfter(installed.Version):
			confirmed = current.Version
		case len(current.Policies)+len(installed.Policies) > 0:
			header := fsm.Header{Key: leader.GetStatus().Descriptor.Start}
			_, err = protectCommand.Call(ctx, leader.Router(), header, &current)
		}
		leader.LogFailure(ctx, "install protections", err)
	}
}

func applyProtect(tx *fsm.Transaction, _ shard.Key, protections *protectionSet) (shard.Key, error) {
	var installed shardSetting
	if tx.GetSetting(&installed); protections.Version.IsAfter(installed.Version) {
		installed.Version, installed.Policies = protections.Version, protections.Policies
		tx.SetSetting(&installed)
	}
	return getShardEnd(&tx.Reader), nil
}

// mergeProtections is the shard.Machine's MergeSetting.
func mergeProtections(tx *fsm.Transaction, rightSetting []byte) {
	var right shardSetting
	tx.Decode(rightSetting, &right)
	_, _ = applyProtect(tx, "", &protectionSet{Version: right.Version, Policies: right.Policies}) // never fails
}

// lastDecoded spares each command the decoding of the setting, which is the same in nearly all shards.
var lastDecoded atomic.Pointer[decodedSetting]

// decodedSetting is a codec.Message that only decodes.
type decodedSetting struct {
	codec.Empty
	encoded      []byte
	policies     core.Policies
	retiredNodes []core.NodeID
}

func (d *decodedSetting) UnmarshalMsg(encoded []byte) ([]byte, error) {
	cached := lastDecoded.Load()
	if cached == nil || !bytes.Equal(cached.encoded, encoded) {
		var setting shardSetting
		if err := codec.Decode(encoded, &setting); err != nil {
			return nil, err
		}
		cached = &decodedSetting{
			encoded: bytes.Clone(encoded), policies: setting.Policies, retiredNodes: setting.RetiredNodes,
		}
		lastDecoded.Store(cached)
	}
	*d = *cached
	return nil, nil
}

// findProtection returns the protection of a stored link. Of a repository's links, tags and manifests can be
// immutable, and the trash also takes the layers that a restore needs.
func findProtection(reader *fsm.Reader, file *core.File) core.Protection {
	isLayer := !isNamedByUser(file)
	if file.Attributes.Expires != 0 || isLayer && file.Size == 0 {
		return core.Protection{}
	}
	var protections decodedSetting
	reader.GetSetting(&protections)
	protection := protections.policies.FindProtection(file.Path)
	if isLayer {
		protection.ImmutablePolicy = nil
	}
	return protection
}

// isNamedByUser reports whether file is a user's file, tag or manifest.
func isNamedByUser(file *core.File) bool {
	return !file.Path.IsHidden() || file.Attributes.Expires == 0 && file.Path.GetImageReference() != ""
}

// isIdentical reports whether two links differ only in their refs and times. Format 2 compared the local time too.
func isIdentical(tx *fsm.Transaction, a, b *core.File) bool {
	if tx.Version() < core.Version3 && !maps.Equal(a.Attributes.Metadata, b.Attributes.Metadata) {
		return false
	}
	if a.Path.IsTag() && a.Size == 0 && b.Size == 0 { // Its other metadata, new in format 4, holds only times.
		return a.Attributes.Metadata[core.DigestKey] == b.Attributes.Metadata[core.DigestKey]
	}
	return a.HasSameContent(b) && a.Attributes.IsEquivalent(&b.Attributes)
}

// isRewrite reports whether next is the tag or manifest that current is. The registry writes those again to
// fence their deletes, which no policy prevents. A tag is empty, and its metadata names the manifest.
func isRewrite(tx *fsm.Transaction, current, next *core.File) bool {
	hasSameContent := current.Size > 0 && current.HasSameContent(next)
	return current.Path.IsHidden() && (hasSameContent || isIdentical(tx, current, next))
}

// keepImmutableLink answers a save of the content that the immutable link current has. It succeeds only if a
// read returns the requested attributes too, which format 2 did not require.
func keepImmutableLink(
	tx *fsm.Transaction, current *core.File, requested *core.Attributes, policy *core.Policy,
) (linkResult, error) {
	if name := current.Attributes.FindConflict(requested); name != "" && tx.Version() >= core.Version3 {
		return linkResult{}, fmt.Errorf("%w; the content is the same, but %.80q differs",
			newImmutableError(current.Path, policy), name)
	}
	kept := newLinkResult(current, false)
	kept.KeptAttributes = &current.Attributes
	return kept, nil
}

func newImmutableError(path core.Path, policy *core.Policy) error {
	return fmt.Errorf("%w: %q exists, and nothing under the prefix %q can be changed or deleted",
		core.ErrImmutable, path.GetDisplayName(), policy.Prefix)
}
