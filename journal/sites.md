# A site above the zone

## Problem

One label had to mean both rack and data center. With zones as sites, placement knew no racks: by calculation, some rack of 20 among 1,000 hosts nearly always had three of
a shard's six voters. With zones as racks, nothing kept a quorum outside one site.

A save also waited only for one hedge delay for a replica in a second zone. A site that was cut off for a second sealed two replicas by itself, linked them once the network
had healed, and acknowledged a file that depended on it.

## The model

| Option | Verdict |
|---|---|
| A cluster in each site, with asynchronous copies | Not built. It gives up read-after-write between sites, and stores 3.75 bytes for each instead of 1.5. |
| A path of any depth in `--zone`, with a limit at each level | Not built. Each level multiplies the cases of the planner, of repair and of the status, and nobody has a third. |
| The mirror reports the site as the zone, and the zone as a new rack | No rule would have changed, but `Zone` would have meant two things in the status and in `drain --zone`. |
| **Every rule for zones applies to a member's *domain*, which is its site, or its zone in a cluster without sites** | Kept. |

Content that survives the loss of a site survives that of each of its zones, so blobs need no second hard limit, and no repair moves one between the zones of a site. Their spread over
those zones is only a preference of the placement group. Voters do move: two sites have three each, and those must not share a rack.

The planner ranks a candidate by the voters in its site, and then in its zone. That alone would not suffice. With two voters in each site, the best candidate is in whichever site has the
emptiest host, and displaces a voter of that site, so a crowded zone elsewhere would stay. The planner therefore also tries the site of each crowded zone.

## When labels take effect

Labels arrive with restarts, one rack at a time.

| Rule | Problem |
|---|---|
| Each label counts at once | The first host of a site gets a voter of every shard and a replica of every file. A half-labeled rack counts as two domains. |
| Only once all members have one | One dead host postpones it, and one new host without the flag ends it for the whole cluster. |
| A command switches it on | It is one more step to forget, and the status must explain the difference anyway. |
| **Once seven eighths have one, and an eighth is outside the largest site** | Kept. Each mirror derives it, as it does [default hosts](failure-domains.md#the-default-host), so nothing is stored. |

The second condition keeps one mistyped label in a single data center from replacing its racks as the domains. A host without a label is assumed to be in the site of its zone, and not in
a site of its own, which would attract voters. The status then reports no tolerance for sites.

A label is not part of readiness. All nodes register theirs right after the finalization, and would otherwise all be unready at that moment.

## The acknowledgement

A seal now needs two sites, without a timeout. With three sites that costs no availability, because the link needs two for its quorum anyway. It therefore ignores the recorded liveness,
which is wrong just after a partition or a power cut. Of two unequal sites, the larger can have a quorum alone, so there the rule ends while the other is suspect.

The alternative was to seal on two local racks and copy to another site afterwards. That saves one round trip of two, and loses the last second of files with a site. We did not add it as an option.

## A second site fails after a long outage

The first version lost files then. [The outage of a zone](zone-outage.md) has the cause and the fix.

## Checks

| Check | Result |
|---|---|
| The simulation, with sites in a sixth of the seeds | It catches a save that depends on one site, placement that ignores sites, and voters that ignore the zones of a site. |
| Nine processes under load: a site is cut off, and another host is killed and restarted | All paths serve again. 10 of 10 runs passed on a busy machine, and again with 20 ms between the sites and the leaders in the lost one. |
| Nine processes get their labels one by one | Voters and fragments move, and the status reports the tolerance. 10 of 10 runs passed. |

The simulation's first seed with a delay between sites timed out in `fsck`, which calls one shard after another. It now gets more time there.
