# The outage of a zone

## Problem

A test stopped one of three sites of 12 hosts for ten dead timeouts. Repair turned `rs(6,3)` into `rs(4,2)` in the other two, and unlisted the absent fragments. The site then returned intact just as
another was destroyed, and 22 of 32 coded files were lost, although enough fragments were on the disks. Zones behaved alike.

Reading the code showed that the loss did not need a long outage. Placement exceeded a zone's limit whenever no other host was left, and three kinds of work used that:

| Work | From | Effect |
|---|---|---|
| The repair of dead hosts | 30 minutes | All coded content depended on both remaining sites. |
| The conversion of new replicas | 10 to 30 s | Replicas in two sites became a code that needed both. |
| The spare fragment for a duplicate | The first second | It took the position of an absent fragment, and its site then had one too many. |

## Options

| Option | Verdict |
|---|---|
| Never rebuild a whole site without an operator | Not built. If the site has burned down, every coded file stays one disk from its loss until someone acts. |
| Keep the absent fragments listed beside their replacements | Not built. It needs only 1.5 times the survivors' space, but changes the format of entries, probes, audits and reads. It also covers neither new content nor a cluster whose remaining hosts are too few for the code, as in the test. |
| **Encode for the remaining zones** | Kept. It changes no format or message, so it needs no version gate. |

The survivors need twice the space that they used, instead of 1.5 times, which is also what they need once the site is removed. All content is encoded twice. We had feared a decision that flips while the
conversion fills the cluster. There is none: the code depends only on which hosts are dead, and a file for which there is no space keeps its old one.

## The rule

The choice of the code restores the tolerance for hosts. A separate check gives the safety: during an outage, no change makes content depend on a zone whose loss its listed blobs survived.

| Question | Choice | Reason |
|---|---|---|
| Always, or only during an outage? | Only then | If a zone is full and loses a host, the rebuild must go elsewhere, or the content stays degraded for good. |
| What if a remaining zone fills during the outage? | The check still refuses. | To allow any excess that space causes would put most of `rs(4,4)` into the emptier site, and reopen the loss for each cluster above half full. |
| Only whole zones? | Any zone with fewer hosts than its share | Two absent hosts of three cause the same loss. The cost is that one dead host in a zone without a spare causes an encoding instead of a rebuild. |
| Which hosts are absent? | Also those that a probe or a write has just found silent | The duplicate's repair comes before any host is recorded as suspect. |

A duplicate now adds a replica instead of a fragment. The first version added two in 7 of 9 runs, because the first landed on the host of a fragment, and so tolerated no failure. The copy now avoids those hosts.

A conversion that waits for suspect hosts no longer starts, which also ended the `repair_failing` of a zone's maintenance.

## The voters

The voters move to the two remaining sites, three to each, so that those tolerate further failures. Each quorum of four then has a voter in both, and the forced recovery after the loss of one finds every write.

If a remaining site had only two hosts, the other got four voters, and could acknowledge writes by itself. A dead voter now stays in that case. The shard then serves without one further host instead of two, and
loses nothing. Zones have no such rule, since a save there is not promised to be in two of them at its acknowledgement.

## What remains

- Until the voters have moved back, the loss of a second site needs a forced recovery.
- With two zones and one absent, nothing can survive the loss of the other, and repairs proceed as before.

## Checks

`TestFragmentsReturnToTheirZone` then failed in 40 of 120 runs. It expected the fragments back once `status` had no problem, but the code for two zones is none. It now waits up to 10 minutes for the usual code.

| Check | Result |
|---|---|
| Twelve processes in three sites, and in three zones: one is stopped until no entry lists it, and a second is destroyed before it starts again | Before the fix, both lost files. With it, 10 of 10 runs of each read all. |
| The simulation stops a site or a zone in 5% of the seeds, and computes from the entries which zones each content depends on | `repair-unlists-an-absent-zone` removes the check, `code-ignores-an-absent-zone` the choice of the code, and `voters-of-an-absent-site-move-to-one-site` the rule for voters. All are caught. |
