# Incarnations

## Problem

Two processes on copies of one data directory both voted under one replica ID. Each formed a
majority with another peer, and 11 acknowledged files were lost (`TestTwinsDoNotFormTwoMajorities`).

With 5 voters the fault needs no twin. A follower acknowledges an entry, returns with an old disk,
and recovers from the three voters that lack the entry. The leader still counts the acknowledgement,
and commits with one of those three (`TestLeaderDiscardsResponsesOfASupersededProcess`). We had
believed that adopting the next term covered this. It binds only the recovering replica.

## Choosing the number

| Option | Result |
|---|---|
| A stored counter | A restored disk rewinds it, so each restore is superseded by a dead process. |
| Assigned by control | Control's own replicas need one before it has a quorum. |
| The highest reported plus one (the first plan) | The number changes while the process runs, and a node without replicas has no handshake to settle it. A process that crashed after it reached only the silent voter still supersedes its successor. |
| Above the stored one and above the clock, plus a random tie-break | Chosen. It is constant and needs no round trip. |

Safety needs only an order. A wrong clock costs one exit, and only together with an old disk: the
process stores the higher number first (`TestRestartsWithAWrongClockDisableNoDirectory`). Twins tie
with a probability of at most 2^-20, and only if they start within a millisecond or both have a clock
behind the stored number.

## Disabling the directory

The first plan disabled the directory of every superseded process. But the later process may be dead
and its disk gone, and then the only copy refuses to start. The directory is now disabled only if a
peer reaches a later process that is not superseded itself, so the latest twin never is. Asking
peers, not the twin, keeps addresses out of the headers and works when the twins cannot reach each
other.

## Crash vectors

| Option | Cost |
|---|---|
| The vector in every message | 96 bytes for 5 voters, by the encoding |
| A digest; drop the message and exchange vectors on a mismatch | A lost round after each restart and membership change, also in elections |
| A digest; add the vector until the peer sends the same digest | Chosen: 10 bytes, and no extra round |

A request header grows by 9 bytes, and a response header by 19.

etcd's Raft cannot take back a vote or a match index within a term.

| Option | Result |
|---|---|
| Remove the voter from the local configuration and add it again | The removal recomputes the commit index with a smaller quorum when there are 4 voters. |
| End the term at each new incarnation | An election in every shard of a restarted node. |
| Keep the term if the leader itself has reported | Unsafe: its report may have been lost. |
| End the term only if the voter's match index is above the commit index | Chosen. An ordinary restart keeps the term (`TestIntactRestartKeepsTerm`). |

## Model

`model/check-handshake` explores one entry, two campaigns and two processes of one voter.

| Variant | 3 voters | 5 voters |
|---|---|---|
| The protocol | 26,844 states, no error | 8,474,042 states, no error |
| Another node's answer counts as a report | Counterexample | Counterexample |
| Peers accept the superseded process | Counterexample | Counterexample |
| A reporter forgets the incarnation | Counterexample | Counterexample |
| No abstention, or no required log | Counterexample | Counterexample |
| No crash vectors | 29,115 states, no error | Counterexample |
| A counted acknowledgement, or vote, is kept | Not run | Counterexample |
