# A node whose metadata disk is full

## Problem

A node exits when it cannot write its log. On soak seed 7056 one ran on a full disk for five minutes, while Pebble
retried a table write about 25 times a second. Its log reported no error, probably because a recycled log needs no space.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Wait for a log write to fail | The behavior that failed. |
| Exit at the first `ENOSPC` of a flush or compaction | A shortage of a moment would restart the node. |
| Exit once such errors have recurred for 10 s | Kept. Seed 7056 then passed, in one run. |

The 10 s begin at the first failed table write, not when the disk fills. In a later run the fault still took 140 s.
