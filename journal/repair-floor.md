# The floor and the order of a repair

## Problem

[Pacing](background-pacing.md) took a repair beside small saves from 72 to 16 MB/s for each host, while the loss model assumed
100. The lowest rate began to rise only after 30 minutes. A congested rebuild also ran only on its target, so the few successors
of a lost host set the rate. On hard disks, each fragment cost a seek on each of k random sources.

## The floor

| Option | Verdict |
|---|---|
| Keep the rates, and put 20 MB/s into the loss model | Rejected. Losses under `rs(16,4)` grow with the fourth power of the repair time. |
| No pacing | Rejected. It had raised the p99 of small saves fivefold, even for a repair of seconds. |
| **A floor that a backlog reaches in two minutes** (643fc6f) | Kept for SSDs, at 125 MB/s. A short repair still yields. |
| The same ramp on hard disks, to 250 MB/s | Removed. Such a repair takes days, so the ramp protected nothing. Short test repairs read 11 to 20 MB/s from each host. |
| **250 MB/s from the start on hard disks** (39f74bb) | Kept |

Decoding now always goes to the least busy of the target and the sources, so the floor applies to each host of the lost
one's placement groups. `BenchmarkPlacementGroups` takes the floor of SSDs and its delay from package `pacing`.

The floor only limits the pacer. It does not add cores or disk time: a disk that clients saturate gives every tenth transfer to
background work.

## The order

Each index leader repairs its own shard, which is a random sample of each source's fragments.

| Option | Verdict |
|---|---|
| Sort all content by position | Not built. All leaders would start on one disk of one host. |
| Load whole windows of an extent, for the other leaders to find in the page cache | Not built. Leaders drift apart, and each then reads the others' fragments for nothing. |
| One node directs the repair of all shards | Not built. It would be the bottleneck and a single point of failure. |
| **Batches of neighbors, in random order** (c0ede31) | Kept |

A leader asks one source of each content for its position, and cuts each extent into batches. A batch uses the same sources for all
its contents, since random ones would leave gaps. The sources load the next batch while the present one is decoded.

One run each, on an 8-core VM with 24 nodes, one modeled disk each, and 8 GB of files of one size. This was `dense -repair mix` with
those files added, almost no other load, and no dropping of the page cache. For the baseline, `maxShortBlockCount` was 0.

| Files | Fragments | MB read for each seek, without; with batches | Disk seconds per GB read |
|---|---|---|---|
| 5 MB | 1.25 MB | 1.27; 1.99 | 12.0; 9.8 |
| 20 MB | 1.25 MB | 1.26; 2.22 | 11.6; 8.8 |
| 40 MB | 2.5 MB | 2.47; 3.26 | 8.5; 7.8 |

Five seconds of each GB are transfer. The repairs took equally long with and without batches, at 12 to 32 MB/s from each host: the
VM's cores were the limit, and the disks were at most 37% busy. These runs therefore say nothing about the goal of 250 MB/s.

**Less than we expected.** A source shares only half to four fifths of its fragments with the lost host, a rebuild skips some of
those, and a gap of over 1 MiB takes about as long as a seek. An append is sorted by fingerprint, so a shard's share of it shrinks as
shards multiply. With fragments of 8 KiB in one shard, `TestRepairReadsSeveralFragmentsForEachSeek` gets four for each seek.

**Two failures.** At first a batch was loaded only after a repair of the same pass had succeeded, so that a failing pass would not
read everything again every 3 s. That skipped the first two batches, and the test had 789 seeks for 924 fragments. The flag now
outlives the pass. And with the slow start above and the page cache dropped every 5 s, batches of 5 MB files gained nothing (1.11
against 1.14 MB for each seek), probably because their pages were dropped before their use.

## One failed disk

Its repair comes from the index's queue of requests, in the order of fingerprints, and at first had no batches: the test took 256 seeks
for 256 fragments. A page of 256 requests is a random sample of a shard, and would have no neighbors. The leader now reads a whole pass
over the queue before it orders it, and the test takes 56 seeks for 300 fragments.

A request does not say which fragment is lost. Loading k + 1 sources would cover any case, but would read k times the disk for nothing
if the disk has returned. One probe for each batch answers both questions.
