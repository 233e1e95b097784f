//go:build linux

package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTracerCountsSeeksForEachDevice(t *testing.T) {
	counted := tracer{heads: map[string]*head{"7,0": new(head), "7,1": new(head)}}
	for _, event := range []string{
		"7,0 WS 1048576 () 10000 + 2048 be,0,4 [dedupvol]", // a seek
		"7,1 RAM 4096 () 90000 + 8 be,0,4 [dedupvol]",      // a seek to an inode
		"7,0 FF 0 () 0 + 0 none,0,0 [kworker/1:1H]",
		"7,0 WSM 4096 () 14096 + 8 be,0,3 [jbd2/loop0-8]", // exactly 1 MiB after the end
		"7,0 DS 4096 () 500000 + 8 be,0,4 [fstrim]",
		"7,0 R 4096 () 12055 + 8 be,0,4 [dedupvol]", // a seek backwards
	} {
		counted.countEvent("dedupvol-7 [001] ..... 12.5: block_rq_issue: " + event)
	}
	actual, err := counted.getTotals()
	require.NoError(t, err)
	expected := counters{
		readSeeks: 2, writeSeeks: 1, fileSystemSeeks: 1, flushes: 1, readBytes: 8192, writtenBytes: 1<<20 + 4096,
	}
	require.Equal(t, expected, actual)

	counted.countEvent("CPU:1 [LOST 5 EVENTS]")
	_, err = counted.getTotals()
	require.ErrorContains(t, err, "LOST")
}
