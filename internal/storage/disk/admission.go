package disk

import (
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
)

// errRemoved is the state of a directory whose disk the operator has removed. It is not a problem.
var errRemoved = newOfflineError(Refused, "it was removed; empty the directory to use the disk again")

// admission holds the inputs of the decision whether a node may use a directory.
type admission struct {
	directory string
	found     inspection
	registry  *registry
	// otherDirectories maps each disk that has precedence in another directory to that directory.
	otherDirectories map[ID]string
	// mayCreate permits the creation of a directory that does not exist.
	mayCreate bool
	// mayShare permits a new disk on the file system of / or of the data directory.
	mayShare   bool
	node       core.NodeID
	cluster    core.ClusterID
	isNodeGone func(core.NodeID) bool
}

// checkDirectory returns the reason why the directory must stay untouched, if any.
func (a *admission) checkDirectory() error {
	if a.found.label.disk == 0 {
		return a.checkUnlabeled()
	}
	found := a.found.label
	known := a.registry.findRecord(found.disk)
	switch {
	case found.cluster != a.cluster: // The index lists none of its blobs, so all would be deleted.
		return newOfflineError(Refused, "it holds disk %s of another cluster, %s", found.disk, found.cluster)
	case a.otherDirectories[found.disk] != "":
		return newDuplicateError(found.disk, a.otherDirectories[found.disk])
	case known == nil && found.node != a.node:
		if !a.isNodeGone(found.node) {
			return newOfflineError(Refused, "it holds disk %s of node %s, which is neither dead nor removed",
				found.disk, found.node)
		}
		coverage.Mark("disk taken over from another node")
	case known != nil && known.Role == core.Removed && !known.MayHoldFiles:
		return errRemoved
	}
	return nil
}

func newDuplicateError(id ID, otherDirectory string) error {
	return newOfflineError(Refused, "it is a copy of disk %s in %s, or the same directory", id, otherDirectory)
}

// checkUnlabeled distinguishes a new disk from a mount point whose disk is not mounted.
func (a *admission) checkUnlabeled() error {
	for _, known := range a.registry.Records {
		if known.Directory == a.directory && known.Role != core.Removed && a.otherDirectories[known.ID] == "" {
			return newOfflineError(Missing, "%s has no file %s", a.directory, labelFile)
		}
	}
	switch found := a.found; {
	case found.unknownName != "":
		return newOfflineError(Refused, "it is neither empty nor a disk: it has %q and no file %s",
			found.unknownName, labelFile)
	case !found.isDedicated && slices.Contains(a.registry.MountDirectories, a.directory):
		return newOfflineError(Missing, "%s had a file system of its own, which is not mounted", a.directory)
	case !found.isDedicated && !a.mayShare:
		return newOfflineError(Missing, "%s is on the file system of / or --data; mount a disk there, "+
			"or pass it as --shared-disk", a.directory)
	case !found.exists && !a.mayCreate:
		return newOfflineError(Missing, "%s does not exist", a.directory)
	}
	return nil
}

// findRecord returns nil for an unknown disk.
func (r *registry) findRecord(id ID) *record {
	index := slices.IndexFunc(r.Records, func(known record) bool { return known.ID == id })
	if index < 0 {
		return nil
	}
	return &r.Records[index]
}

// recordAttachment notes that disk id is online in directory, and returns its role.
func (r *registry) recordAttachment(id ID, directory string, isDedicated bool) core.Role {
	if isDedicated && !slices.Contains(r.MountDirectories, directory) {
		r.MountDirectories = append(r.MountDirectories, directory)
	}
	if r.findRecord(id) == nil {
		r.Records = append(r.Records, record{ID: id})
	}
	known := r.findRecord(id)
	known.Directory = directory
	if known.Role == core.Removed { // It returns only to have its files deleted.
		known.Role, known.MayHoldFiles = core.Draining, false
	}
	return known.Role
}
