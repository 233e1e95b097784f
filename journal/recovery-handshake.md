# The recovery handshake

## Problem

A node may come back with an older copy of its disk. Raft then loses its two assumptions: the replica
can vote twice in a term, and can help elect a leader that lacks a committed entry.
`TestOldDiskDoesNotElectStaleLeader` builds the second case in five steps.

## Options

These were settled by counterexample, not by measurement.

1. **Two paths** (the starting design): ask a confirmed leader, or, with no leader, a majority plus
   one of the voters.
2. **One path:** always ask a majority of the voters, not counting oneself.
3. **Rejoin under a new replica ID after every start.** A snapshot for each restart, and no way back
   from a full power loss.

A leader that confirms its term without the recovering replica has heard from a majority of the
others, which is the condition of option 2. The leader path adds only tolerance of a partial
partition, for twice the states. We chose 2.

## What the first drafts got wrong

- *"Do not vote in a reported term" is not enough with 5 voters.* The voter that does not report may
  be a candidate in term T+1 that holds the forgotten vote. So the replica also abstains in T+1.
- *T+1 is not a bound either.* With PreVote, a candidate whose vote requests are lost can climb many
  terms while everyone else stays at T. The filter now makes a replica adopt term U-1 before it grants
  a pre-vote for U, so a campaign in U implies a majority at U-1.
- *Abstaining is not enough.* The forgotten vote was also a promise to ignore the leader of T. If the
  replica acknowledges that leader's entries, they can commit and then be overwritten by the
  candidate. The replica therefore adopts T+1. The leader path of option 1 has the same hole. The
  cost is one election when a replica restarts while another voter is down.
- *Checking a heartbeat's commit index against the end of the log* avoids Raft's panic, but an old
  disk can also hold a different uncommitted suffix of the same length, which the heartbeat would
  commit. The check is against the index known to match this leader's log.
- *A nonce* is unnecessary when the handshake is a call and not a pair of one-way messages.

Two later corrections have their own entries: [node-identity.md](node-identity.md) and
[incarnations.md](incarnations.md).

## Cost

A restart with all voters up keeps the term (`TestIntactRestartKeepsTerm`). With 3 voters, one dead
host plus one restart stops the shard until the host returns or is declared lost.
