package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
)

// machine is a failure domain, with one power supply and one clock.
type machine struct {
	// host, zone and site are the --host, --zone and --site of its nodes. By mistake, two machines can have one host.
	host, zone, site string
	clockOffset      time.Duration
}

// instance is what a supervisor keeps running: at most one process, on a machine, at an address and
// with a disk. The operator can change each of the three between two processes.
type instance struct {
	*simulation
	name    string
	machine *machine
	address string
	disk    *disk
	process *process

	// unmountedDisk is the disk that alternates with disk at the data directory, if any.
	unmountedDisk *disk
	// twin is the other instance with the same node ID, if any.
	twin    *instance
	movedAt time.Time
}

func (s *simulation) allocateName(kind string) string {
	s.nameCounts[kind]++
	return fmt.Sprintf("%s-%d", kind, s.nameCounts[kind])
}

func (s *simulation) newMachine() *machine {
	host := s.allocateName("host")
	return &machine{host: host, zone: s.chooseZone(), site: s.chooseSite()}
}

// addInstance starts a process on a new machine.
func (s *simulation) addInstance(address string, d *disk) *instance {
	i := &instance{simulation: s, name: s.allocateName("instance"), machine: s.newMachine(), address: address, disk: d}
	s.instances = append(s.instances, i)
	i.startProcess()
	return i
}

// discard ends the instance and destroys its disks.
func (i *instance) discard() {
	i.logger.Info("instance discarded", "at", i.name)
	i.killProcess()
	i.instances = i.selectInstances(func(other *instance) bool { return other != i })
	if survivor := i.twin; survivor != nil {
		i.victim, i.lastLossAt = survivor, time.Now()
		i.twin, survivor.twin = nil, nil
	}
}

func (i *instance) isDiscarded() bool { return !slices.Contains(i.instances, i) }

// getNode returns nil unless the instance has a process whose node has opened.
func (i *instance) getNode() *node.Node {
	if i.process == nil {
		return nil
	}
	return i.process.node
}

// isMember reports whether the instance runs a node that knows itself to be registered.
func (i *instance) isMember() bool {
	n := i.getNode()
	if n == nil {
		return false
	}
	_, isRegistered := n.Mirror.GetMember(n.ID())
	return isRegistered
}

func (i *instance) sharesHost() bool {
	return slices.ContainsFunc(i.instances, func(other *instance) bool {
		return other != i && other.machine.host == i.machine.host
	})
}

func (s *simulation) selectInstances(matches func(*instance) bool) []*instance {
	return slices.DeleteFunc(slices.Clone(s.instances), func(i *instance) bool { return !matches(i) })
}

// shuffleOthers returns all instances but the excluded ones, in random order.
func (s *simulation) shuffleOthers(excluded ...*instance) []*instance {
	others := s.selectInstances(func(i *instance) bool { return !slices.Contains(excluded, i) })
	rand.Shuffle(len(others), func(a, b int) { others[a], others[b] = others[b], others[a] })
	return others
}

// findInstance returns an instance that has a disk of node id, or nil if all such disks are gone.
func (s *simulation) findInstance(id core.NodeID) *instance {
	for _, i := range s.instances {
		if i.disk.node == id || i.unmountedDisk != nil && i.unmountedDisk.node == id {
			return i
		}
	}
	return nil
}

// countDomains returns the numbers of distinct hosts and domains of instances.
func countDomains(instances []*instance) (hostCount, zoneCount int) {
	hosts, zones := map[string]bool{}, map[string]bool{}
	for _, i := range instances {
		hosts[i.machine.host], zones[i.getDomain()] = true, true
	}
	return len(hosts), len(zones)
}
