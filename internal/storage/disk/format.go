package disk

import (
	"fmt"
	"strconv"

	"github.com/wutong-build/dedupvol/internal/core"
)

// This file declares everything that the package stores in Pebble or sends. label.go has the label file.

//go:generate go tool msgp -file format.go -o codec_gen.go -io=false -tests=false -unexported
//msgp:vartuple registry record Status

const registryKey = "d"

// ID identifies a disk in whichever directory it is mounted. Zero stands for the data directory.
type ID uint64

func (id ID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// ParseID is the inverse of ID.String.
func ParseID(text string) (ID, error) {
	id, err := strconv.ParseUint(text, 16, 64)
	if err != nil || len(text) != 16 {
		return 0, fmt.Errorf("%w: disk ID %q is not 16 hexadecimal digits", core.ErrInvalid, text)
	}
	return ID(id), nil
}

// State is what a node observes of a disk.
type State uint8

// The values of State.
const (
	Online  State = iota
	Missing       // in none of the node's directories
	Failed        // returned an I/O error
	Hung          // has not completed a request within Config.HangTimeout
	Refused       // a directory whose contents the node must not use
)

func (s State) String() string {
	return [...]string{"online", "missing", "failed", "hung", "refused"}[s]
}

// Status describes a disk. If ID is zero, it describes a directory without a usable one.
type Status struct {
	ID        ID
	Directory string
	State     State
	// Reason explains every State but Online.
	Reason string
	Role   core.Role
	// FailureCount is how often the disk has failed or hung since it was mounted or the node started.
	FailureCount int64

	// The blob store sets the remaining fields.
	BlobCount     int64
	ContentBytes  int64
	CapacityBytes int64
	FreeBytes     int64
}

// registry is the row that lists the disks of a node.
type registry struct {
	Records []record
	// MountDirectories have held a disk that had a file system of its own.
	MountDirectories []string
}

type record struct {
	ID ID
	// Directory is where the disk was last online.
	Directory string
	Role      core.Role
	// MayHoldFiles is set if the disk was removed while it was offline.
	MayHoldFiles bool
}
