# The goals for small files at full size

Results are from [the last run on 400 hosts](full-size.md#400-and-1000-hosts-with-offers), unless a row says otherwise. Semicolons separate runs. A design that lost is in the history, and its entry names the commits.

| Goal | e0dbde8 | Result | Designs built against its largest cost | What stands in the way |
|---|---|---|---|---|
| p50 of a new save: 2x the limit | 4.1 | **Missed:** 2.3; 2.2. On 96 quieter hosts 1.7. | [Offers](offers.md); [fewer hosts to wait for](fewer-hosts-per-save.md); [the leader's time beside the offer](leader-time-prefetch.md) | An offered save has only the limit's three round trips and two fsyncs, but waits for the slowest of a quorum in each. `link` is half of it. |
| Its p99: 3x a round trip's, and 150 ms | 12 to 17; 519 to 707 ms | **Missed:** 7.0; 6.3, and 430; 272 ms. On 96 hosts 4.7; 6.2, and 46; 38 ms. | Offers; [notices](commit-notices.md); [handovers from starved hosts](slow-hosts.md#noisy-neighbors); [a quicker verdict](stolen-time.md) | The namespace leader cannot be hedged. Two thirds of the tail is `link`, and a fifth of the VMs, which lost over 16% of their time, held up half of the slow requests. |
| With a zone cut off: 5x | 25 | **Missed:** 10.6, and 6.8 in the run before | The same | [The same](stolen-time.md#the-lost-zone): three starved VMs sent 68% of the saves over 1 s. The offers were not the cause. |
| CPU for a request: 1.5 ms | 4.6 | **Missed:** 3.1 to 3.2 | [Quorum first](quorum-first.md); [gathering](gathered-commands.md); [the return path](return-path.md); [relayed queries](witness-chain.md#the-leader-as-the-end-of-the-chain); [fewer keepalives](return-path.md#keepalives-for-witnesses) | 44 context switches and 1.8 fsyncs for a request. No function has 2% of [the profile](request-wakeups.md). Nodes that share their wakeups at three times the load need 2.0 ms. |
| Disk bytes for a new byte: 6 | 14 | **Missed:** 14; 16, with the compactions of the fill. On 12 nodes 10 to 11. | [No zeros ahead](small-blobs.md#the-zeros-in-a-cluster); quorum first; [the log](raft-log.md) | Three replicas are 3.2 bytes, and the 4 KiB blocks of the logs' fsyncs 4.5. |
| 15,000 saves/s: none fails, and a p99 of 5x | 4.2% fail | **Missed:** 0.03% fail, and 67x | Those of the CPU time; [longer waits in a slow cluster](slow-cluster-backoff.md) | The VMs were 7% idle. |
| The peak on 1,000 nodes: the same | 1.3% fail | None fails. **The p99 is missed:** 12.6x. | The same | Each node has 0.4 of a core, and a request takes 5.3 ms and 70 context switches. |
| Overload: 90% served, and no election | Requests hang | **Missed:** 78 to 85% on 48 hosts. 370 elections at 15,000 saves/s. | [Limits at the routers](leader-overload.md); [a limit at admission](overload.md) | The cost of a refusal. The present target of that limit has not been measured at twice the capacity. |
| One prefix: 4x one leader | 1 | **Not shown:** 7,200 saves/s on 96 hosts | [Reads at followers](follower-reads.md); [stripes](stripes.md) | No run has measured one leader's rate beside it. |
| Fill: 200,000 files/s after a minute | 39,000 | **Missed:** 99,000 | [Shared entries, and fewer splits of the index](scattered-batches.md); [a quicker spread](quick-spread.md) | A file takes 1.7 ms in the nodes and 1.0 outside them, so 400 cores cannot exceed 150,000. |
| No election at a steady peak | 400 a minute | **Missed:** 131; 86. On 96 quieter hosts 0 in one run. | [A doubling delay](slow-hosts.md#relapses); [a sum of the lateness](slow-hosts.md#noisy-neighbors) | Some VMs lose half of their time for a minute, and handing their shards over is right. The [quicker verdict](stolen-time.md) accepts more elections for a shorter tail. |

These are of d21f2c43 on 12 nodes of one 32-core VM, [alternating with e0dbde8](../docs/performance.md#small-saves). The host was busy during the runs of the first two rows, above all the second of each.

| Goal | e0dbde8 | Result | Designs built against its largest cost | What stands in the way |
|---|---|---|---|---|
| CPU for a save; a read: 1.2; 0.4 ms | 2.5, 3.4, 2.6; 0.86, 1.1, 0.88 | **Missed, and saves cost a quarter more:** 3.0, 4.3, 3.4; 0.84, 1.3, 0.82 | Offers; the [chain of witnesses](witness-chain.md); [hints of replicas](replica-hints.md) | Six voters apply a link and a ref. Resolving the path takes 6 of a read's 6.4 frames. |
| One client, a duplicate; a new file: 1.6; 2.5 ms | 2.8, 4.4, 3.1; 4.4, 6.6, 4.3 | **Missed:** 2.6, 4.0, 4.2; 4.1, 5.4, 5.6 | Offers; [bytes in the entry](round-trips.md) | The link alone takes 2.0 to 2.3 ms. |
| `put -r`: 0.2 of the CPU time of 704c5f7 | New 0.53 to 0.54; duplicates 0.61 to 0.65 | **Missed, and worse for new files:** 0.61 to 0.66; 0.59 to 0.62 | [The write-back table](write-back-table.md); [duplicates without reads](duplicate-margin.md) | Applying on six voters is 31%, and compression 12%, which together exceed the goal. |
| Small reads: 2x the best peer | 1.5, in an earlier run | **Missed:** 1.77; 1.84; 1.75, over MinIO | Those of a read's CPU time | |
| p99 beside `rm -r` of a million paths: 2x | 30, in an earlier run | **Missed:** 2.4; 2.3; 2.8 on 8 nodes | [Pacing, and short entries](bulk-deletes.md) | 16 to 20 ms remain even with short entries. Checkpoints and compactions are suspected. |
