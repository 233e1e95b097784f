# Round trips and bytes between sites

## Problem

With 60 ms between three data centers, a small save took 255 ms and an uncached read 128, except in the one that happened to have the leaders. A rebuild sent 5.8 bytes between
them for each that it restored.

The least that a save can take is two round trips: one to seal in a second site, and one for the quorum of its link. A linearizable read needs four of six voters, and so one.
Nothing else may leave the site.

## Result

`go test ./test/faults -run '^$' -bench Sites -benchtime 1x` runs 15 processes in three data centers, with 60 ms added to their calls and messages and no content cache. Each sends 30 saves of
16 KiB a second under its own prefix, with their reads and deletes. These are the ranges of three runs on a shared 32-core VM, as p50; p99 in ms.

| The nodes know the data centers as | New | Duplicate | Read | Delete |
|---|---|---|---|---|
| Zones | 189; 211–216 | 186–187; 206–252 | 93; 158–159 | 124–125; 131–139 |
| Sites | 187–188; 194–208 | 186–187; 206–222 | 64; 82–84 | 124–125; 131–138 |
| **Sites with homes** | **127–128; 134–146** | **126–127; 162–169** | **64; 91–93** | **64; 70–78** |

No node got a slow verdict. The delay has no jitter and no limit of bandwidth.
We did not find out which reads make the p99 of about a round trip and a half.

## Each change by itself

`TestRequestsInTheirHomeSiteTakeFewRoundTrips` runs 15 nodes on a simulated clock, where only the delay takes time. Each row omits one change. The figures are means in ms of 15 requests of 16 KiB,
each 3 s after the last, and in parentheses 0.5 s.

| | New | Duplicate | Read | Read in another site |
|---|---|---|---|---|
| **All** | **120** | **120** (134) | **60** (61) | **60** (61) |
| No home for the prefix | 180 | 216 | 60 | 60 |
| The save waits for its `Commit` | 172 | 120 | 60 | 60 |
| Random witnesses | 120 | 120 | 92 | 78 |
| Lookups ask a follower only when the leader is late | 120 | 120 (151) | 60 (112) | 72 (88) |
| Index leaders defer appends and commit indexes | 120 | 120 (173) | 60 (100) | 61 (76) |
| Waits ignore the distance | 120 | 150 (166) | 76 (77) | 60 (60) |

Before [offers](offers.md), a new save took 180 ms with all of this unless its index leader was local, because only the leader's miss counted. Larger bodies and batches still pay that round trip.

## The index leaders

| Option | Verdict |
|---|---|
| A leader moves to the site that leads the fewest | Not built. Thousands of leaders would act on the same counts, and overshoot. |
| A hash of the shard's ID selects the site | Not built. The four shards of a new cluster would often miss a site, and each split would move a leader. |
| **The sites divide the key space** | Kept. It needs no counts, and both halves of nearly every split stay. |

## Not waiting for the Commit

Two thirds of the contents have their index leader elsewhere, where a command takes two round trips. No placement helps, since fingerprints have no locality.

The wait protects no data. The link's acquisition lists the blobs, the removal of a node waits for it, and readers already handle a `Commit` that a crash has lost. It does make a content findable by
hash at the acknowledgement. That now follows half a round trip later, which is as long as the news takes to reach the leader's site, unless the `Commit` fails. The cost is then one needless upload.
A cluster without distant sites still waits. With the wait removed everywhere, the tests of all four APIs passed.

We checked whether the miss breaks a promise. P3 is about reads of a path, and those send the `Commit` themselves, as do copies, manifests and multipart uploads. The only answer that changes is the 404 of
a save by hash, which tells the client to send the bytes, and which stored content could already get. The behavior therefore stays. The simulation first excused it in every seed with sites, and now does so only
if the save's coordinator had measured distant ones. `commit-is-detached-between-near-sites` is the mutation that it would have missed.

## Waits

The adaptive delays start from the values for one data center after each idle period. A cold node therefore gave up on its witnesses after 20 ms, hedged each seal after 50, and
at 150 ms found every remote peer silent. Learning from calls would also have mistaken distance for overload, which other rules react to. The distance is therefore measured by itself, as the
minimum of a few pings, and subtracted from the latency that those rules see.

## Bytes

| `rs(8,4)` on 15 nodes | Bytes between sites for each rebuilt one |
|---|---|
| Any rebuilder and any sources, as measured earlier | 5.8 |
| The rebuilder is in the target's site, and prefers local sources | 5.01 |
| **And a second site sends one partial sum of its four** | **2.01** |

`go test ./test/faults -run '^$' -bench RebuildBetweenSites -benchtime 1x` confirms that on 15 processes. It kills a host with 38 to 59 MB of fragments, and counts all payload between the sites until no entry lists it.
Three runs gave **2.01 to 2.02** bytes for each, and 5.5 to 6.1 if the nodes knew the data centers only as zones.

Two is the least for this code: three local fragments and four of a second site are one too few. A partial sum needs no coefficients on the wire. The code is linear, so it is the ordinary
reconstruction with zeros in place of the other sources. A code with local parities would need no bytes at all, but cannot survive a site at 1.5 bytes for each.

Eleven nodes that read one popular file sent 7.5 copies between sites while relays ignored them, and send 2.5 to 2.75: one for each further site, and the root's fragments. Coded files of up to 1 MiB have no
tree, so each node that reads one fetches it once. A cache for each site would end that, and is not built.

## A wrong guess

A third of the duplicates first took 241 ms, which we blamed on followers that lag. They were renewals of the entry's epoch, because the test had no reclaim delay.

## Separate machines

All figures above come from one machine, whose delay is injected above TCP. Do they hold with 60 ms in the network itself, where handshakes and windows count too, and do two sites keep serving when the third is cut off?
Fifteen machines, five in each site, suffice.

Each machine had 2 cores, and ran `fleet --bucket SITE --rate 20 --size 64KiB` on its own site's prefix, through `scripts/fleet.sh`. No request failed, and no read was wrong. Each row is one run, and the histograms have steps of 2%.

| In ms | New save, p50; p99 | Duplicate | Read |
|---|---|---|---|
| Three sites, 40 s | 128; 147 | 126; 166 | 65; 103 |
| Load from two sites for 50 s; the third is cut off after about 18 s | 131; 211 | 128; 405 | 65; 126 |

The cut caused eight elections, and the slowest request took 1.4 s. `status` named it as `site_unreachable`. While it lasted, the slowest duplicates spent most of their time in renewing their epochs.
