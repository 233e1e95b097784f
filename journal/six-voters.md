# Six voters, and restarts beside dead hosts

## Problem

After every start, a replica needs [reports](recovery-handshake.md) from a majority of the voters, not counting itself. Five voters thus keep a quorum
without two hosts, but cannot restart without them. With 2 of 12 hosts dead, a power cut left 22% of the paths unavailable until a forced recovery. With one of three
zones down, one clean restart stopped 41%.

## Options

| Option | Verdict |
|---|---|
| A marker of a clean stop | An image of the stopped disk has it too, and a power cut leaves none. |
| Fewer reports of five voters | The model finds two leaders in one term. |
| Seven voters | They need four reports of six, so they restart without two hosts, at 40% more cost. In three zones, one has three of them and its loss blocks a restart. |
| Six voters and three reports, unconditionally | The prototype, of two lines. **It loses committed entries around a change of the members**; see below. |
| Six voters, and three reports for a confirmed descriptor | Kept. Four voters and two reports work alike, from four hosts on. |

## What the prototype got wrong

Three of the five others meet every quorum of six that includes the restarted voter S. A majority of the others also meets every quorum of a configuration with
one voter more or fewer, and the handshake had relied on that without saying so. The library applies a change when it is committed, so two adjacent
configurations act at the same time. Let C, D and E report, and A and B be absent.

| Case | History | Result |
|---|---|---|
| The next configuration | S, A, B and C commit the removal of E. S, A and B, a quorum of five, commit a write. S is rolled back. | C has not applied the removal, and wins with D, E and S. The write is lost. |
| The previous configuration | S, A and B, a quorum of five, commit the promotion of E and a write. S is rolled back, and learns the descriptor from the directory. | C wins with D and S. |

Our first repair of the second case was to require that a reporter has applied the change. That fails too: the leader commits the entries *after* the
change under the old configuration, if their acknowledgements arrive together with those of the change.

## The rule

A descriptor D is *confirmed* if the change K that made it kept the number of voters: it added or removed a learner, entered or left a joint configuration, or promoted
a voter again. The leader proposes the last after any change of the number. S finishes its handshake with a majority, as before, or if

1. D is confirmed, and S knew it before the round and knows no newer one after it;
2. the reporters R are at least half of each configuration of D, without S; and
3. no reporter has an unapplied change of a generation after D's, and R is at least half of some configuration of the result of each unapplied change of D.

Declared losses do not count toward R. They need not: if fewer than half of the others remain, so does no quorum.

## Proof

Let OLD be any earlier process of S. We show that each quorum that counts OLD contains a member of R, or precedes an entry that a member of R had when it reported.
The argument for a fixed configuration then applies. A member of R that acted before its report bounds the term and the log. One that acted after it
conveys the new [incarnation](incarnations.md), and so removes OLD from that quorum.

Three facts about the log are used. A leader proposes a change only after it has applied the previous one. An append carries the commit index, which is stored with it, so a replica that has
a change has applied the previous one before it can campaign. A descriptor exists only once its change is committed.

**Quorums of D.** Of n voters, a quorum has ⌊n/2⌋ + 1 and R has ⌈n/2⌉. Those are n + 1, and R lacks S, so they share a voter other than S.

**Earlier configurations.** Let P be the descriptor before K.

- P's quorums meet R. If K changed no voter, P has D's configuration. If K entered a joint one, P has one of D's two. If K left it, each quorum of P includes one of D.
- K was committed by a quorum of P, and by condition 1 before the round. So a member of R reports a log that has K, and a term of at least T, the term in which K was committed.
- A leader under a configuration before P cannot have K. It therefore led in T or earlier, and all its commits precede K. The required log covers them.
- A candidate under such a configuration needs pre-votes from a quorum. The holders of K, or for an older one those of the change two after its own, meet that quorum and refuse
  it. So it had its pre-votes before they acknowledged in a term of at most T, and [campaigns in at most T + 1](recovery-handshake.md). S abstains there, because some voter did not report.

**Later configurations.** Let N be the first change after D. It commits through a quorum of D, and so through a member M of R.

- If M acknowledged N after its report, the leader learned the new incarnation before it knew of the commit. Every replica learns of that commit through messages with
  crash vectors, so no leader or candidate of a later configuration counts OLD.
- Otherwise M has applied N, which condition 1 excludes, or lists it. By condition 3, R then meets each quorum of N's result. The change after N commits through such a quorum.
  By the same two cases, its leader knows the new incarnation, or a reporter lists it, which condition 3 excludes.

**Availability.** Without two of six hosts, each of the four others has three reports. The one with the longest log meets all their requirements, and gets all four votes. A voter is
replaced by a learner and a joint configuration, so the descriptor stays confirmed at each step, and each of the two configurations has lost at most two.
If a dead voter is removed without a replacement, the same reporters satisfy condition 3. Only growth has a gap: from the promotion to its confirmation, two commits, a restart may need a majority.

## Checks

| Check | Covers | Result |
|---|---|---|
| `model/check-handshake` | Terms, votes, twins and reads in one configuration | No error for 3, 4, 5 and 6 voters, in 17,173, 400,614, 1,765,693 and 19,176,387 states. Six take 150 s. |
| `TestReportsCoverTheCommitsAroundAChange` | The production `computeBounds`, for all lengths of all logs around any two successive changes, from 3 to 7 voters | No lost commit. It finds one without condition 1, and one without condition 3. |
| The simulation's restart beside absent hosts | Whole nodes, with power cuts during replacements | Seed 16 catches a handshake that always needs a majority. |
| `TestRestartBesideAbsentHosts` | Real processes under load | Passes for 4, 8 and 9 hosts. |

An earlier search for six voters was stopped at 240 million states. Sorting the interchangeable voters after each step made it finish, and took five from 8.5 million states to 1.8.

The model passes for an even number with one report fewer, because two quorums then share two voters, of which only one was rolled back. So it says little about the threshold,
and the search of the changes is the check that matters. A mutation that replaces voters by promotion survived 400 seeds, since its gap is so short; a test of the planner catches it.

That search also found a gap in the old rule. While a shard shrank from three voters to two, S asked only the other one, which could lack the last commits of S and the
removed voter. That needs a cluster that is drained to two hosts, and a rollback within the same moment. At version 5, that voter now leaves by a joint configuration, which both
others must acknowledge. The search covers it, and finds the loss without it.

## Two witnesses are unsafe

A read needs only to meet each quorum of an election, so the leader and two witnesses [seemed enough](leader-overload.md#two-witnesses-of-six-voters). They are not if a disk was copied.
The new process of S recovers from C, D and E, and those four elect a leader and write. OLD, A and B have heard of nothing, and confirm the old term to a router on their side of the partition.
The model's `HALF_CONFIRMS_READ` finds that.

No choice of witnesses helps. Any two hosts may be absent, so for any three voters, a copy of one can continue without the other two. Only a lease could stop them, and it would make
reads depend on clocks. A read therefore involves four of six voters.

## Placement

Four voters in three zones would put two in one, and lose the quorum with it, which three voters survive. The planner therefore takes the first of 4, 6, 5 and 3 voters that survives the loss of any zone.

Groups of six skip more nodes on the ring than groups of five, so some nodes are in many of them. These are 128 hosts whose 300 shards all split at once, with a mean of 28 replicas.

| Zones | 1 | 3 | 8 | 20 |
|---|---|---|---|---|
| Five voters, at a mean of 23: the fullest host; moves | 32; 10 | 41; 191 | 39; 496 | 30; 17 |
| Six voters | 36; 12 | 57; 411 | 67; 706 | 39; 147 |
| Groups are compared by the eighth powers of their counts, not the squares | 36; 0 | 49; 340 | 53; 677 | 36; 18 |
| That, and a relocation reaches the leader's zone last | 36; 0 | 50; 122 | 53; 529 | 36; 18 |

Before the last change, a learner in the leader's zone could displace the leader halfway, and its successor then reverted the relocation.

The chance that the permanent loss of 1% of the hosts takes some quorum rises from 0.08% to 0.13% for 400 hosts, and from 0.36% to 0.61% for 1,000: three of six fail more often than three of five.
The three survivors of six, however, have every committed entry between them.

## What the sixth voter costs

Three clusters of 12 nodes ran `scripts/local-fleet.sh --shards 46 --rate 100 --seconds 20` at the same time, three times, on a 32-core VM that other programs kept busy.
Only the counts and the simultaneous CPU times are comparable. The figures are for one request of the mix, and reads still called each witness by itself.

| | Five voters | Six | Six, with longer deferral |
|---|---|---|---|
| CPU, ms | 3.85; 3.38; 3.69 | 4.34; 3.95; 4.06 | 4.06; 3.80; 3.81 |
| Appends | 1.33; 1.53; 1.62 | 1.91; 1.96; 2.15 | 1.65; 1.74; 1.88 |
| Fsyncs of the write-ahead log | 1.69; 1.85; 1.95 | 2.18; 2.23; 2.42 | 2.04; 2.12; 2.30 |
| Bytes of that log, kB | 10.8; 12.0; 12.6 | 13.6; 14.4; 15.4 | 13.2; 14.0; 14.9 |
| Frames | 11.0; 11.9; 12.4 | 13.8; 14.2; 15.0 | 13.1; 13.7; 14.4 |
| Context switches | 51; 54; 55 | 57; 59; 61 | 56; 57; 59 |

The sixth voter cost 10 to 17% of the CPU time, and costs 3 to 12% with the longer deferral. An entry now has 4.3 to 4.6 fsyncs, and its quorum needs four. The rest is the third witness of a read.

| Option | Result |
|---|---|
| [Deferred appends](quorum-first.md) collect entries for 1 s and leave within 2 s, and the leader checks no progress meanwhile | Kept. They had left with the next append for their host, so few were merged. |
| The same for odd counts | A forced recovery on the last of three voters then lost a write that was half a second old, which a test noticed. They keep 0.5 s. |
| A follower is not woken when its append is durable, but only by its next message | Not committed. In three simultaneous pairs, the CPU time changed by 0, −2 and −2%, and the context switches by −2%. |
| Two voters that keep only the log | Not built. All six together spend 9% of the CPU time on applying, so it saves at most 3%. Such a voter needs a snapshot before it can lead, just when two hosts are absent. |
| Two witnesses | [Unsafe](#two-witnesses-are-unsafe). |

Each fsync writes at least one block of 4 KiB, so the log's bytes follow the quorum: a fifth more than with five voters. Only fewer entries would reduce them.
