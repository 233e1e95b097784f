// Package experiment selects the alternative designs of journal/inline-coding.md. All nodes need the same $DEDUPVOL_EXPERIMENT.
package experiment

import (
	"os"
	"strings"
)

var (
	// UsesBulkRecords encrypts peer streams in AES-GCM records of 128 KiB, outside crypto/tls.
	UsesBulkRecords = isEnabled("bulk")
	// UsesLargeSocketCalls moves up to 512 KiB in one system call.
	UsesLargeSocketCalls = isEnabled("sockets")
	// UsesFragmentRecords stores the fragments of an upload in segments, if they have one block and the node has no disk.
	UsesFragmentRecords = isEnabled("records")
)

func isEnabled(name string) bool { return strings.Contains(os.Getenv("DEDUPVOL_EXPERIMENT"), name) }
