package redundancy

import (
	"math/bits"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	// MinReplicaCount is the number of replicas on which a save is acknowledged.
	MinReplicaCount = 2
	// SharedRefCount is the number of refs from which content tolerates two lost hosts in any cluster.
	SharedRefCount = 100
	// largeClusterHostCount is the number of hosts from which all content does.
	largeClusterHostCount = 8
	// spareHostCount is the number of hosts that a new code leaves free, to rebuild its fragments on.
	spareHostCount = 2
	// minFragmentsPerBlock gives the smallest fragment as a fraction of a block: 64 KiB.
	minFragmentsPerBlock = 16
	// On hard disks, a code with more than maxNarrowDataCount data fragments needs a block in each, because a read seeks once
	// for each. See journal/fragment-width.md.
	maxNarrowDataCount = 4
	maxFragmentCount   = 20
)

// codes lists the erasure codes by space, and then by tolerated failures. The list is short, so that a
// growing cluster seldom encodes its content again.
var codes = []core.Scheme{
	{DataCount: 16, ParityCount: 4}, // 1.25 bytes per byte
	{DataCount: 12, ParityCount: 4}, // 1.33, the best in four zones
	{DataCount: 8, ParityCount: 3},  // 1.38
	{DataCount: 8, ParityCount: 4},  // 1.5, the best in three zones
	{DataCount: 6, ParityCount: 3},
	{DataCount: 4, ParityCount: 2},
	{DataCount: 3, ParityCount: 2}, // 1.67
	{DataCount: 4, ParityCount: 4}, // 2, the best in two zones
	{DataCount: 3, ParityCount: 3},
	{DataCount: 2, ParityCount: 2},
}

// Class holds all properties of an entry on which its target scheme depends. There are few classes, so
// an index by class finds the entries that need another scheme without reading the others.
type Class struct {
	// Scheme is the one that the entry lists now.
	Scheme core.Scheme
	// StoredSize is a result of RoundSize.
	StoredSize int64
	// IsShared means that the entry has at least SharedRefCount refs.
	IsShared bool
	// IsReleased means that it has lost its last ref, and is not worth encoding.
	IsReleased bool
}

// RoundSize keeps the two leading bits of size. The data count of every code has no more than those, so
// the rounding changes no choice.
func RoundSize(size int64) int64 {
	shift := max(bits.Len64(uint64(size))-2, 0)
	return size >> shift << shift
}

// ChooseScheme returns the best scheme that content of class can have now.
func (t *Topology) ChooseScheme(class Class) core.Scheme {
	// A code that may not fit is still a better attempt than three replicas that may not, unless those exist.
	for _, fits := range []func(core.Scheme, Class) bool{t.hasSpace, t.mayHaveSpace} {
		for _, code := range codes {
			if t.isEligible(code, class) && t.CanPlace(code) && (code == class.Scheme || fits(code, class)) {
				return code
			}
		}
		if replicas := core.NewReplicaScheme(MinReplicaCount + 1); class.Scheme == replicas || t.hasSpace(replicas, class) {
			break
		}
	}
	if (t.isLarge() || class.IsShared) && t.usableHostCount > MinReplicaCount {
		return core.NewReplicaScheme(MinReplicaCount + 1)
	}
	return core.NewReplicaScheme(MinReplicaCount)
}

// CountInitialReplicas returns the number of replicas that a save writes. It is acknowledged after MinReplicaCount.
func (t *Topology) CountInitialReplicas(size core.BlobSize) int {
	spaces := t.largeSpaces
	if size.IsSmall {
		spaces = t.smallSpaces
	}
	// A third replica must leave space for the fragments that replace it.
	fullCount, _ := slices.BinarySearch(spaces, max(2*size.StoredBytes, 1))
	if t.isLarge() && len(spaces)-fullCount > MinReplicaCount {
		return MinReplicaCount + 1
	}
	return MinReplicaCount
}

// CanPlace reports whether there is a usable host for each fragment of code, within the limits of the zones.
func (t *Topology) CanPlace(code core.Scheme) bool {
	return t.hasUsableHosts(code) && t.fitsZones(code)
}

// hasUsableHosts reports whether code can be completed without the dead and departing hosts.
func (t *Topology) hasUsableHosts(code core.Scheme) bool {
	return code.CountBlobs() <= t.usableHostCount && !t.isPreventedByOutage(code, t.usableDomainHostCounts)
}

// isEligible asks less of the code that the content has, so that the removal of a host or two, or a better
// compression by the encoder, causes no further encoding.
func (t *Topology) isEligible(code core.Scheme, class Class) bool {
	fragmentSize := class.StoredSize / int64(code.DataCount)
	if code == class.Scheme {
		return 4*fragmentSize >= t.minFragmentSize
	}
	if code.DataCount > maxNarrowDataCount && fragmentSize < t.minWideFragmentSize {
		return false
	}
	hasSpareHosts := t.isLarge() && code.CountBlobs()+spareHostCount <= t.hostCount
	return fragmentSize >= t.minFragmentSize && hasSpareHosts && !class.IsReleased
}

// ChooseRepairScheme is ChooseScheme for the replacement or move of a blob. It avoids an encoding, which
// costs more than that, and may wait for space on many hosts.
func (t *Topology) ChooseRepairScheme(class Class) core.Scheme {
	listed, target := class.Scheme, t.ChooseScheme(class)
	switch {
	case listed.IsCoded() && t.hasUsableHosts(listed):
		return listed
	case !listed.IsCoded() && target.IsCoded():
		return core.NewReplicaScheme(min(max(listed.CountBlobs(), MinReplicaCount), MinReplicaCount+1))
	}
	return target
}

// ChooseNarrowerScheme is for a plan that cannot place its fragments for lack of space. It returns a scheme with
// fewer blobs for which the hosts have space, and which tolerates as many failures as the fragments that remain.
// storedSize is the size that class has rounded.
func (t *Topology) ChooseNarrowerScheme(class Class, storedSize int64, plan Plan) (core.Scheme, bool) {
	if plan.Action == Encode && !class.Scheme.IsCoded() && !t.hasSpace(plan.Scheme, class) {
		storedSize += storedSize / core.FreeSpaceSteps // the error of the recorded free space
		for _, code := range codes[slices.Index(codes, plan.Scheme)+1:] {
			if t.isEligible(code, class) && t.CanPlace(code) && t.canStore(code, class, storedSize) {
				return code, true
			}
		}
		return core.NewReplicaScheme(MinReplicaCount + 1), true
	}
	if plan.Action != Rebuild || plan.IsOptional || t.hasSpace(plan.Scheme, class) {
		return core.Scheme{}, false
	}
	class.Scheme = core.Scheme{}
	scheme := t.ChooseScheme(class)
	isNarrower := scheme.CountBlobs() < plan.Scheme.CountBlobs()
	return scheme, isNarrower && t.hasSpace(scheme, class) && scheme.ParityCount >= len(plan.Keep)-plan.Scheme.DataCount
}

// IsFinal reports whether content of class has its target scheme.
func (t *Topology) IsFinal(class Class) bool { return t.ChooseScheme(class) == class.Scheme }

// Summary describes how a cluster stores its largest content.
type Summary struct {
	Scheme core.Scheme
	// IsLimitedByZones means that the same hosts in one zone would have a better scheme.
	IsLimitedByZones bool
	SurvivesZoneLoss bool
	// ExpectedTolerance is the number of host failures that the converged cluster should tolerate.
	ExpectedTolerance int
}

// Summarize returns the Summary of the cluster of members.
func Summarize(members []core.Member) Summary {
	t := NewTopology(members, 0) // the block size limits only small content
	largest := Class{StoredSize: core.MaxFileSize}
	t.largeSpaces = slices.Repeat([]int64{core.MaxFileSize}, len(t.largeSpaces)) // whatever the size of the disks
	withoutZones := *t
	withoutZones.domainHostCounts = nil
	summary := Summary{Scheme: t.ChooseScheme(largest)}
	summary.IsLimitedByZones = summary.Scheme != withoutZones.ChooseScheme(largest)
	summary.SurvivesZoneLoss = t.spansZones(summary.Scheme)
	if t.isLarge() {
		summary.ExpectedTolerance = 2
	} else if t.hostCount > MinReplicaCount { // two voters tolerate no failure
		summary.ExpectedTolerance = 1
	}
	return summary
}

func (t *Topology) isLarge() bool { return t.hostCount >= largeClusterHostCount }
