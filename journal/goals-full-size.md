# The goals for small files at full size

Results are from [the last run on 400 hosts](full-size.md#the-final-code-beside-e0dbde8), unless a row says otherwise. Semicolons separate runs. A design that lost is in the history, and its entry names the commits.

| Goal | e0dbde8 | Result | Designs built against its largest cost | What stands in the way |
|---|---|---|---|---|
| p50 of a new save: 2x the limit | 3.0; 2.9; 3.0 | Met: 1.9; 1.9; 1.9. On noisier VMs an earlier build had 2.3. | [Offers](offers.md); [fewer hosts to wait for](fewer-hosts-per-save.md); [the leader's time beside the offer](leader-time-prefetch.md) | An offered save has only the limit's three round trips and two fsyncs, but waits for the slowest of a quorum in each. `link` is half of it. |
| Its p99: 3x a round trip's, and 150 ms | 18; 11; 22, and 602; 307; 1,007 ms | **Missed:** 5.6; 5.5; 4.3, and 123; 228; 107 ms | Offers; [notices](commit-notices.md); [handovers from starved hosts](slow-hosts.md#noisy-neighbors); [a quicker verdict](stolen-time.md) | A save waits for three round trips and two fsyncs, and its leader cannot be hedged. VMs are starved in bursts, and the ten worst sent 37 to 81% of the saves over 150 ms, which no handover helps. |
| With a zone cut off: 5x | 18 | Met in one run: 4.9. Earlier builds had 6.8 and [10.6](stolen-time.md#the-lost-zone) on noisier VMs. | The same | |
| CPU for a request: 1.5 ms | 4.5 to 4.7 | **Missed:** 3.0 to 3.1 | [Quorum first](quorum-first.md); [gathering](gathered-commands.md); [the return path](return-path.md); [relayed queries](witness-chain.md#the-leader-as-the-end-of-the-chain); [fewer keepalives](return-path.md#keepalives-for-witnesses) | 44 context switches and 1.8 fsyncs for a request. No function has 2% of [the profile](request-wakeups.md). Nodes that share their wakeups at three times the load need 2.0 ms. |
| Disk bytes for a new byte: 6 | 15; 19; 19 | **Missed:** 13; 16; 14. On 12 nodes 10 to 11. | [No zeros ahead](small-blobs.md#the-zeros-in-a-cluster); quorum first; [the log](raft-log.md) | Three replicas are 3.2 bytes, and the 4 KiB blocks of the logs' fsyncs 4.5. |
| 15,000 saves/s: none fails, and a p99 of 5x | 5.1% fail | **Missed:** 0.015% fail, and 74x | Those of the CPU time; [longer waits in a slow cluster](slow-cluster-backoff.md) | The VMs were 7% idle. |
| The peak on 1,000 nodes: the same | 3 fail, and 198x | None fails. **The p99 is missed:** 49x, and 12.6x with the slower verdict on other VMs. | The same | Each node has 0.4 of a core, and a request takes 4.0 ms. 542 slow verdicts caused most of 1,682 elections in 40 s. |
| Overload: 90% served, and no election | Requests hang | **Missed:** at 30,000 saves/s it answers 84% as many requests as at 15,000, with 1,023 elections. | [Limits at the routers](leader-overload.md); [a limit at admission](overload.md) | Refusals and their retries take the rest of the cores, which were 4% idle. Starved nodes hand their shards over. |
| One prefix: 4x one leader | 7,300 new saves/s, at a p50 of 484 ms | **Not shown:** it served all 8,000 that were offered, at a p50 of 16 ms. | [Reads at followers](follower-reads.md); [stripes](stripes.md) | Four times that leader, 29,000 a second, would need more than the 400 cores at 11 ms for each. |
| Fill: 200,000 files/s after a minute | 26,000 | **Missed:** 70,000. On other VMs an earlier build made 99,000, and e0dbde8 39,000. | [Shared entries, and fewer splits of the index](scattered-batches.md); [a quicker spread](quick-spread.md) | A file takes 1.7 ms in the nodes and 1.0 outside them, so 400 cores cannot exceed 150,000. |
| No election at a steady peak | 239; 56; 144 a minute | **Missed:** 50; 146; 67 | [A doubling delay](slow-hosts.md#relapses); [a sum of the lateness](slow-hosts.md#noisy-neighbors) | Some VMs lose half of their time for a minute, and handing their shards over is right. The [quicker verdict](stolen-time.md) accepts more elections for a shorter tail. |

These are of d21f2c43 on 12 nodes of one 32-core VM, [alternating with e0dbde8](../docs/performance.md#small-saves). The first two rows are of 3c491b8d, and their VM waited 28 s of CPU time for its host in 488 s.
In earlier runs of d21f2c43 it waited 1,507 s in 505 s, and the four figures were 3.0, 4.3, 3.4; 0.84, 1.3, 0.82; 2.6, 4.0, 4.2; 4.1, 5.4, 5.6, against 2.5, 3.4, 2.6; 0.86, 1.1, 0.88; 2.8, 4.4, 3.1; 4.4, 6.6, 4.3 for e0dbde8.

| Goal | e0dbde8 | Result | Designs built against its largest cost | What stands in the way |
|---|---|---|---|---|
| CPU for a save; a read: 1.2; 0.4 ms | 2.4, 2.3, 2.3; 0.81, 0.81, 0.79 | **Missed, and saves cost 16 to 31% more:** 3.1, 2.7, 2.6; 0.75, 0.77, 0.83 | Offers; the [chain of witnesses](witness-chain.md); [hints of replicas](replica-hints.md) | Six voters apply a link and a ref. Resolving the path takes 6 of a read's 6.4 frames. |
| One client, a duplicate; a new file: 1.6; 2.5 ms | 2.3, 2.6, 2.5; 3.6, 3.9, 3.6 | **Missed:** 2.3, 2.6, 2.4; 3.5, 3.9, 3.6 | Offers; [bytes in the entry](round-trips.md) | The link alone takes 2.0 to 2.3 ms. |
| `put -r`: 0.2 of the CPU time of 704c5f7 | New 0.53 to 0.54; duplicates 0.61 to 0.65 | **Missed, and worse for new files:** 0.61 to 0.66; 0.59 to 0.62 | [The write-back table](write-back-table.md); [duplicates without reads](duplicate-margin.md) | Applying on six voters is 31%, and compression 12%, which together exceed the goal. |
| Small reads: 2x the best peer | 1.5, in an earlier run | **Missed:** 1.77; 1.84; 1.75, over MinIO | Those of a read's CPU time | |
| p99 beside `rm -r` of a million paths: 2x | 30, in an earlier run | **Missed:** 2.4; 2.3; 2.8 on 8 nodes | [Pacing, and short entries](bulk-deletes.md) | 16 to 20 ms remain even with short entries. Checkpoints and compactions are suspected. |
