package control

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

var (
	registerFormat1Command = fsm.NewCommand[core.Member, codec.Empty](shard.Control, 1)
	setHealthCommand       = fsm.NewCommand[memberList, codec.Empty](shard.Control, 2)
	setRoleCommand         = fsm.NewCommand[roleChange, codec.Empty](shard.Control, 3)
	declareLostCommand     = fsm.NewCommand[nodeList, codec.Empty](shard.Control, 4)
	publishCommand         = fsm.NewCommand[DirectoryEntry, codec.Empty](shard.Control, 5)
	initializeCommand      = fsm.NewCommand[auth.Token, codec.Empty](shard.Control, 6)
	putCommand             = fsm.NewCommand[record, codec.Empty](shard.Control, 7)
	deleteCommand          = fsm.NewCommand[record, codec.Empty](shard.Control, 8)
	registerFormat3Command = fsm.NewCommand[core.Member, codec.Empty](shard.Control, 9)
	removeDisplacedCommand = fsm.NewCommand[core.NodeID, codec.Empty](shard.Control, 10)
	registerCommand        = fsm.NewCommand[core.Member, codec.Empty](shard.Control, 11)

	changesQuery = fsm.NewQuery[cursor, changes](shard.Control, 20)
	leaderQuery  = fsm.NewQuery[codec.Empty, Identity](shard.Control, 21)
)

// NewMachine returns the control state machine, whose leader receives the heartbeats and runs tasks.
func (s *Service) NewMachine(tasks ...multiraft.Task) multiraft.HostedMachine {
	machine := &fsm.Machine{
		Kind:     shard.Control,
		RowTypes: fsm.RowTypes{recordTable: &record{}, versionTable: &record{}, silenceRow.Table: &silenceList{}},
	}
	handleCommand(machine, registerFormat1Command, applyRegisterFormat1)
	handleCommand(machine, registerFormat3Command, applyRegisterFormat3)
	handleCommand(machine, registerCommand, applyRegister)
	handleCommand(machine, removeDisplacedCommand, applyRemoveDisplaced)
	handleCommand(machine, setHealthCommand, applySetHealth)
	handleCommand(machine, setSilencesCommand, applySetSilences)
	handleCommand(machine, setSlowCommand, applySetSlow)
	handleCommand(machine, setMaintenanceCommand, applySetMaintenance)
	handleCommand(machine, clearDeadlinesCommand, applyClearDeadlines)
	handleCommand(machine, setRoleCommand, applySetRole)
	handleCommand(machine, declareLostCommand, applyDeclareLost)
	handleCommand(machine, resumeCommand, applyResume)
	handleCommand(machine, publishCommand, applyPublish)
	handleCommand(machine, initializeCommand, applyInitialize)
	handleCommand(machine, putCommand, applyPut)
	handleCommand(machine, issueTokenCommand, applyIssueToken)
	handleCommand(machine, deleteCommand, applyDelete)
	handleCommand(machine, updatePolicyCommand, applyUpdatePolicy)
	handleCommand(machine, setPauseCommand, applySetPause)
	handleCommand(machine, restoreCommand, applyRestore)
	restoreCommand.RunOnForcedRecovery(machine, s.mirror.listRestoreRequests)
	changesQuery.Handle(machine,
		func(_ context.Context, reader *fsm.Reader, _ shard.Key, since *cursor) (changes, error) {
			return readChanges(reader, *since), nil
		})
	leaderQuery.Handle(machine, func(context.Context, *fsm.Reader, shard.Key, *codec.Empty) (Identity, error) {
		return s.getIdentity(), nil
	})
	tasks = append(tasks, s.runLeader, s.callSilentMembers, s.sweepTokens, s.expireDeadlines)
	return multiraft.HostedMachine{Machine: machine, Tasks: tasks}
}

func handleCommand[Request any](
	machine *fsm.Machine, command fsm.Command[Request, codec.Empty], apply func(*fsm.Transaction, *Request) error,
) {
	command.Handle(machine, func(tx *fsm.Transaction, _ shard.Key, request *Request) (codec.Empty, error) {
		return codec.Empty{}, apply(tx, request)
	})
}

func applyRegister(tx *fsm.Transaction, member *core.Member) error {
	propagateBootID(tx, member)
	return applyRegisterFormat3(tx, member)
}

// applyRegisterFormat3 adds or updates a member. The members that it displaces are dead at once, because
// copying is always safe. They are not removed, because an address says nothing about a disk.
func applyRegisterFormat3(tx *fsm.Transaction, member *core.Member) error {
	return putMember(tx, member, func(displaced record) {
		displaced.Member.Address, displaced.Member.Liveness = "", core.Dead
		displaced.Member.RepairDeferredUntil, displaced.Member.MaintenanceUntil = 0, 0
		putRecord(tx, displaced)
	})
}

// applyRegisterFormat1 replays the log entries of disk format 1, which removed displaced members.
func applyRegisterFormat1(tx *fsm.Transaction, member *core.Member) error {
	return putMember(tx, member, func(displaced record) { removeMember(tx, displaced, replaced) })
}

// putMember stores member. If it is new or was displaced, it displaces the members that have its address.
func putMember(tx *fsm.Transaction, member *core.Member, displace func(record)) error {
	existing := getRecord(tx, formatMemberName(member.ID))
	if existing.isEvicted() {
		return fmt.Errorf("%w: node %s was removed from the cluster", core.ErrPrecondition, member.ID)
	}
	var predecessors []*record
	if existing.Member != nil && existing.Member.Role != core.Removed {
		member.Role, member.MaintenanceUntil = existing.Member.Role, existing.Member.MaintenanceUntil
	}
	if existing.Member == nil || existing.Member.Role == core.Removed || existing.Member.IsDisplaced() {
		for other := range scanRecords(&tx.Reader, makeNameRow(memberPrefix)) {
			if other.Member == nil {
				break
			}
			if other.Member.Address == member.Address && other.Member.Role != core.Removed {
				predecessors = append(predecessors, other)
			}
		}
	}
	for _, predecessor := range predecessors {
		displace(*predecessor)
	}
	registered := record{Name: existing.Name, Member: member, PreviousBootID: existing.PreviousBootID}
	if tx.Version() >= core.Version3 {
		registered.DomainChangeCount = existing.countDomainChanges(member)
	}
	putRecord(tx, registered)
	return nil
}

func applyRemoveDisplaced(tx *fsm.Transaction, node *core.NodeID) error {
	if stored := getRecord(tx, formatMemberName(*node)); stored.Member != nil && stored.Member.IsDisplaced() {
		coverage.Mark("displaced member removed")
		removeMember(tx, stored, replaced)
	}
	return nil
}

func removeMember(tx *fsm.Transaction, removed record, reason departure) {
	if removed.Member.Role == core.Retiring {
		reason = max(reason, removedByOperator) // the index refuses its blobs, so it must not return
	}
	removed.Member.Role, removed.Member.Liveness = core.Removed, core.Dead
	removed.Member.RepairDeferredUntil, removed.Member.MaintenanceUntil = 0, 0
	removed.Departure = max(removed.Departure, reason)
	putRecord(tx, removed)
}

func applySetHealth(tx *fsm.Transaction, updates *memberList) error {
	for _, update := range updates.Members {
		stored := getRecord(tx, formatMemberName(update.ID))
		if member := stored.Member; member != nil && member.Role != core.Removed && !member.IsDisplaced() {
			if member.Liveness != update.Liveness {
				member.Liveness, member.RepairDeferredUntil = update.Liveness, update.RepairDeferredUntil
			}
			member.CapacityBytes = update.CapacityBytes
			member.FreeBytes = update.FreeBytes
			member.Space = update.Space
			putRecord(tx, stored)
		}
	}
	return nil
}

func applySetRole(tx *fsm.Transaction, change *roleChange) error {
	switch stored := getRecord(tx, formatMemberName(change.Node)); {
	case stored.Member == nil:
		return fmt.Errorf("%w: node %s is not a member", core.ErrNotFound, change.Node)
	case change.Role == core.Removed:
		removeMember(tx, stored, removedByOperator)
	case stored.Member.Role == core.Removed:
		return fmt.Errorf("%w: node %s was removed from the cluster", core.ErrPrecondition, change.Node)
	case stored.Member.Role == core.Retiring && change.Role != core.Retiring:
		return fmt.Errorf("%w: the removal of node %s has begun and cannot be undone",
			core.ErrPrecondition, change.Node)
	case change.Role == core.Draining && !hasTwoOtherHosts(tx, change):
		return fmt.Errorf("%w: draining node %s would leave fewer than the 2 hosts that a file needs; add a host first",
			core.ErrPrecondition, change.Node)
	default:
		stored.Member.Role = change.Role
		putRecord(tx, stored)
	}
	return nil
}

// hasTwoOtherHosts reports whether two hosts have an active member, other than change.Node, that is not dead.
func hasTwoOtherHosts(tx *fsm.Transaction, change *roleChange) bool {
	var members []core.Member
	for other := range scanRecords(&tx.Reader, makeNameRow(memberPrefix)) {
		if other.Member == nil {
			break
		}
		members = append(members, *other.Member)
	}
	if tx.Version() >= core.Version4 { // The earlier ones counted each container as a host.
		mergeDefaultHosts(members)
	}
	return core.CountHosts(slices.Values(members), 2, func(member core.Member) bool {
		return member.ID != change.Node && !member.NeedsReplacement()
	}) == 2
}

// applyDeclareLost evicts nodes and suspends reclamation in one entry, on which Mirror.DeclareLost
// depends. A forced recovery of this shard may have dropped a node's record.
func applyDeclareLost(tx *fsm.Transaction, lost *nodeList) error {
	putRecord(tx, record{Name: reclaimSuspendedName, IsSet: true})
	for _, node := range lost.Nodes {
		stored := getRecord(tx, formatMemberName(node))
		stored.Member = cmp.Or(stored.Member, &core.Member{ID: node})
		removeMember(tx, stored, declaredLost)
	}
	return nil
}

// applyPublish stores entry unless a newer one exists, and deletes the shards that it has absorbed.
func applyPublish(tx *fsm.Transaction, entry *DirectoryEntry) error {
	descriptor := &entry.Descriptor
	name, kindPrefix := formatShardName(descriptor.Kind, descriptor.Start), formatShardName(descriptor.Kind, "")
	if known := getRecord(tx, name).Shard; known != nil &&
		cmp.Or(cmp.Compare(known.Descriptor.Generation, descriptor.Generation),
			cmp.Compare(known.Term, entry.Term)) > 0 {
		return nil
	}
	var absorbed []string
	for other := range scanRecords(&tx.Reader, makeNameRow(name+"\x00")) {
		if start, isSameKind := strings.CutPrefix(other.Name, kindPrefix); !isSameKind ||
			!descriptor.Contains(shard.Key(start)) {
			break
		}
		if other.Shard != nil && other.Shard.Descriptor.Generation < descriptor.Generation {
			absorbed = append(absorbed, other.Name)
		}
	}
	for _, absorbedName := range absorbed {
		putRecord(tx, record{Name: absorbedName})
	}
	putRecord(tx, record{Name: name, Shard: entry})
	return nil
}

var errInitialized = fmt.Errorf("%w: the cluster is already initialized", core.ErrPrecondition)

// applyInitialize stores the cluster's first token. A repeat with the same token succeeds.
func applyInitialize(tx *fsm.Transaction, token *auth.Token) error {
	if getRecord(tx, tokenPrefix+token.ID).Token != nil {
		return nil
	}
	if getRecord(tx, initializedName).IsSet {
		return errInitialized
	}
	putRecord(tx, record{Name: initializedName, IsSet: true})
	putRecord(tx, record{Name: tokenPrefix + token.ID, Token: token})
	return nil
}

func applyPut(tx *fsm.Transaction, updated *record) error {
	if token := updated.Token; token != nil && token.Rule != nil && hasOIDCRule(tx, token.Name) {
		return fmt.Errorf("%w: OIDC rule %q exists; remove it or choose another name", core.ErrPrecondition, token.Name)
	}
	putRecord(tx, *updated)
	return nil
}

func hasOIDCRule(tx *fsm.Transaction, name string) bool {
	for other := range scanRecords(&tx.Reader, makeNameRow(tokenPrefix)) {
		if other.Token != nil && other.Token.Rule != nil && other.Token.Name == name {
			return true
		}
	}
	return false
}

func applyDelete(tx *fsm.Transaction, tombstone *record) error {
	stored := getRecord(tx, tombstone.Name)
	if stored.isTombstone() {
		kind, key, _ := strings.Cut(tombstone.Name, "/")
		return fmt.Errorf("%w: %s %q does not exist", core.ErrNotFound, kind, key)
	}
	if isRootToken(stored.Token) && !hasOtherRootToken(tx, stored.Token.ID) {
		return fmt.Errorf("%w: token %s is the last admin token without an expiry; create another one first",
			core.ErrPrecondition, stored.Token.ID)
	}
	return applyPut(tx, tombstone)
}

func isRootToken(token *auth.Token) bool {
	return token != nil && token.HasGrant(auth.Admin) && token.Expires == 0
}

func hasOtherRootToken(tx *fsm.Transaction, id string) bool {
	for other := range scanRecords(&tx.Reader, makeNameRow(tokenPrefix)) {
		if isRootToken(other.Token) && other.Token.ID != id {
			return true
		}
	}
	return false
}
