package simulation

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/index"
)

const (
	// maxJoinCount bounds the empty hosts that join in one seed.
	maxJoinCount = 2
	// maxCloneStartDelay bounds the time for which a clone runs before it is disturbed.
	maxCloneStartDelay = 2 * time.Second
)

var removedMetadata = fault{"removed metadata", asNodeLoss(func(i *instance) { i.damageMetadata(i.disk.removeMetadata) })}

// operatorFaults are an operator's procedures and mistakes. Unlike infrastructureFaults, most last.
var operatorFaults = []fault{
	{"new address", func(i *instance) { i.reconfigure(func() { i.address = i.allocateName("address") }) }},
	{"swapped addresses", func(i *instance) { rotateAddresses(i, i.shuffleOthers(i)[0]) }},
	{"all addresses rotated", func(i *instance) { rotateAddresses(i.shuffleOthers()...) }},
	{"address reused by an empty host", func(i *instance) { i.reconfigure(i.yieldAddress) }},
	{"old disk beside a reused address", restoreImageBesideReusedAddress},
	{"cloned disk", func(i *instance) { i.runTwins(func(_, _ *instance) {}) }},
	{"cloned disk with alternating quorums", func(i *instance) { i.runTwins(alternateQuorums) }},
	{"cloned disk deleted while the original is paused", deleteCloneDuringPause},
	{"addresses of a file's holders reused", displaceHolders},
	{"unmounted disk", asNodeLoss(unmountDisk)},
	removedMetadata,
	{"truncated log", asNodeLoss(func(i *instance) { i.damageMetadata(i.disk.truncateNewestLog) })},
	{"disk moved to a new machine", func(i *instance) { i.moveDisk(i.newMachine()) }},
	{"disk moved to another member's machine", moveDiskToMember},
	{"new --host", func(i *instance) { i.relabelMachine(i.allocateName("host"), i.machine.zone, i.machine.site) }},
	{"another member's --host", copyHostLabel},
	{"changed --zone or --site", func(i *instance) {
		i.relabelMachine(i.machine.host, choose(i.zones...), choose(i.instances...).machine.site)
	}},
	{"removal under load", removeUnderLoad},
	{"status followed under load", func(i *instance) { i.followStatus() }},
}

// reconfigure applies change between two processes of the instance.
func (i *instance) reconfigure(change func()) {
	i.killProcess()
	change()
	i.startAfterDelay()
}

// rotateAddresses restarts each of instances at the address of another.
func rotateAddresses(instances ...*instance) {
	for _, other := range instances[1:] {
		swapAddresses(instances[0], other)
	}
	runOnEach(instances, (*instance).startAfterDelay)
}

// swapAddresses leaves both instances without a process.
func swapAddresses(a, b *instance) {
	a.killProcess()
	b.killProcess()
	a.address, b.address = b.address, a.address
}

// yieldAddress gives the address of an instance without a process to a new host.
func (i *instance) yieldAddress() {
	reused := i.address
	i.address = i.allocateName("address")
	i.joinHost(reused)
}

func (s *simulation) joinHost(address string) {
	if s.joinCount < maxJoinCount {
		s.joinCount++
		s.addInstance(address, newDisk())
	}
}

// restoreImageBesideReusedAddress leaves two nodes that both lack acknowledged writes, while another
// node answers at the address of one that has them.
func restoreImageBesideReusedAddress(target *instance) {
	victim := target.victim
	others := target.shuffleOthers(victim, victim.twin)
	lagging, current := others[0], others[1]
	image := victim.disk.saveImage()
	lagging.isolateInstances("both", 1, drawDuration(time.Second, 3*time.Second), lagging)
	current.killProcess()
	if drawBool(0.5) {
		swapAddresses(lagging, current)
	} else {
		current.yieldAddress()
	}
	victim.restoreImage(image)
	victim.startProcess()
	lagging.startProcess()
	time.Sleep(4 * time.Second)
	current.startProcess()
}

// runTwins starts a copy of the victim's disk on a new machine, and runs disturb. The operator then
// deletes the copy, or leaves it to the cluster to end one twin.
func (s *simulation) runTwins(disturb func(original, clone *instance)) {
	original := s.victim
	// A copy that was deleted may have disabled the original, and a copy of that could not run.
	if !original.mayLoseDisk() || !original.isMember() || original.disk.isCloned {
		return
	}
	copied := &disk{files: original.disk.files.CrashClone(vfs.CrashCloneCfg{}), node: original.disk.node}
	copied.damagedFiles = slices.Clone(original.disk.damagedFiles)
	original.disk.isCloned, copied.isCloned = true, true
	clone := s.addInstance(s.allocateName("address"), copied)
	original.twin, clone.twin = clone, original
	time.Sleep(drawDuration(20*time.Millisecond, maxCloneStartDelay))
	disturb(original, clone)
	if drawBool(0.3) {
		deleteClone(original, clone)
	}
}

func deleteClone(original, clone *instance) {
	if clone.twin == original && clone.reserveNodeLoss() {
		clone.discard()
	}
}

// deleteCloneDuringPause lets the original learn of its twin only when it has the last copy of the disk.
func deleteCloneDuringPause(target *instance) {
	var pause sync.WaitGroup
	pause.Go(func() { target.victim.pauseProcess(maxCloneStartDelay + time.Millisecond) })
	target.runTwins(deleteClone)
	pause.Wait()
}

// displaceHolders gives the addresses of all holders of one file to empty hosts. The disks are intact,
// so no node may conclude that content is lost.
func displaceHolders(target *instance) {
	var holders []*instance
	err := target.callNode(func(ctx context.Context, n *node.Node) error {
		file, err := n.Volume.Stat(ctx, choose(target.paths...))
		if err != nil {
			return err
		}
		entry, err := index.NewClient(n.Router).Lookup(ctx, file.Fingerprint)
		holders = target.selectInstances(func(i *instance) bool {
			return slices.ContainsFunc(entry.ListLocations(), func(l core.Location) bool {
				return l.Node == i.disk.node
			})
		})
		return err
	})
	if err != nil {
		return
	}
	for _, holder := range holders {
		holder.killProcess()
		holder.yieldAddress()
	}
	for range 10 {
		time.Sleep(monitorInterval)
		for _, path := range target.paths {
			target.startCheck(func(ctx context.Context, n *node.Node) error {
				return target.checkContent(ctx, n, path)
			})
		}
	}
	runOnEach(holders, (*instance).startProcess)
}

// alternateQuorums lets each twin in turn run with one half of the other nodes.
func alternateQuorums(original, clone *instance) {
	others := original.shuffleOthers(original, clone)
	middle := (len(others) + rand.IntN(2)) / 2
	usesPauses := drawBool(0.5)
	originalSide := append(slices.Clone(others[:middle]), original)
	cloneSide := append(slices.Clone(others[middle:]), clone)
	for _, absent := range [][]*instance{originalSide, cloneSide} {
		duration := drawDuration(2*time.Second, 5*time.Second)
		if usesPauses {
			runOnEach(absent, func(i *instance) { i.pauseProcess(duration) })
		} else {
			original.isolateInstances("both", 1, duration, absent...)
		}
	}
}

// unmountDisk runs a node in the empty mount point until the real disk returns, once or twice. The
// mount point's directory is the disk that is lost.
func unmountDisk(i *instance) {
	i.unmountedDisk = newDisk()
	for range choose(2, 2, 4) {
		i.killProcess()
		i.disk, i.unmountedDisk, i.lastLossAt = i.unmountedDisk, i.disk, time.Now()
		i.startProcess()
		time.Sleep(drawFaultDuration())
	}
	i.unmountedDisk = nil
}

// damageMetadata drops the disk's images, because damage may remove the node ID.
func (i *instance) damageMetadata(damage func()) {
	i.disk.images, i.disk.hasDamagedMetadata, i.lastLossAt = nil, true, time.Now()
	i.reconfigure(damage)
}

func (i *instance) moveDisk(destination *machine) {
	i.reconfigure(func() { i.machine, i.address, i.movedAt = destination, i.allocateName("address"), time.Now() })
}

// moveDiskToMember avoids a machine with a wrong clock, which at most one voter may have.
func moveDiskToMember(i *instance) {
	if destination := i.shuffleOthers(i)[0].machine; destination.clockOffset == 0 && i.reserveSpareHost() {
		i.moveDisk(destination)
	}
}

func copyHostLabel(i *instance) {
	if source := i.shuffleOthers(i)[0].machine; i.reserveSpareHost() {
		i.relabelMachine(source.host, source.zone, source.site)
	}
}

// relabelMachine does nothing on a host with several nodes, whose labels must agree.
func (i *instance) relabelMachine(host, zone, site string) {
	if !i.sharesHost() {
		i.reconfigure(func() { i.machine.host, i.machine.zone, i.machine.site = host, zone, site })
	}
}

// removeUnderLoad resumes saves that began before a drain as soon as the node is removed.
func removeUnderLoad(i *instance) {
	if !i.isMember() || !i.reserveSpareHost() {
		return
	}
	id := i.disk.node
	i.drainedNodes = append(i.drainedNodes, id)
	i.stallSavesDuring(0, func([]*save) {
		deadline := time.Now().Add(9 * time.Second)
		for i.drainAndRemoveNode(id) != nil && time.Now().Before(deadline) {
			time.Sleep(200 * time.Millisecond)
		}
	})
}
