# Journal

Each entry records one design decision: the problem, the options with their measurements, and what failed. An entry
describes the code at the time of the decision. The [manual](../README.md#documentation) describes the present.
[bugs/](bugs) has one entry for each bug: how it showed, its cause, its fix and its test.

## The save protocol

- [Whole files or chunks](whole-files.md)
- [Saving with one log write](link-first.md)
- [Fewer round trips for a save and a read](round-trips.md)
- [Which clock expires idempotency keys](idempotency-clock.md)
- [Commits that arrive after a disk is restored](late-commits.md)
- [Removing a node that can still seal](node-removal.md)
- [Batched saves](batched-saves.md)
- [Saves on a full store](full-store.md)
- [Fewer rows for each save](write-back-table.md)
- [Duplicates without reads](duplicate-margin.md)
- [Three replicas during the save](third-replica.md)
- [Fewer hosts to wait for](fewer-hosts-per-save.md)
- [A notice replaces a late Commit](commit-notices.md)
- [Small bodies are offered to the hosts of their index shard](offers.md)

## Shards and membership

- [The Raft log, and the bytes that a save writes](raft-log.md)
- [The recovery handshake](recovery-handshake.md)
- [What proves that a disk is gone](node-identity.md)
- [Incarnations](incarnations.md)
- [Control plane](control-plane.md)
- [Silence across control leaders](accumulated-silence.md)
- [Shard balancing](shard-balancing.md)
- [Merging shards through the log](shard-merges.md)
- [A node whose metadata disk is full](full-metadata-disk.md)
- [Detecting a silent node](silence-detection.md)
- [Slow hosts](slow-hosts.md)
- [Where we depart from the Raft library](raft-departures.md)
- [A healthy cluster that refused deletes](outbox-collapse.md)
- [Audits by sums](audit-sums.md)
- [Freeing a deleted replica in steps](gradual-release.md)
- [One cluster version, and rolling upgrades](version-gate.md)
- [Checksums of the replicas in production](replica-checksums.md)
- [Needless moves after a fill](needless-moves.md)
- [The packages of a shard](shard-packages.md)
- [Six voters, and restarts beside dead hosts](six-voters.md)
- [A chain of witnesses](witness-chain.md)
- [Failure detection in a saturated cluster](slow-cluster-backoff.md)

## Blobs and disks

- [Where small blobs live](small-blobs.md)
- [Garbage below the compaction thresholds](residual-garbage.md)
- [The disk bytes of small blobs](deferred-compaction.md)
- [One SHA-256 for a save, and short ranges](hash-once.md)
- [Erasing small blobs in place](erasure-in-place.md)
- [Buffered or direct I/O for large blobs](large-blob-io.md)
- [Blobs whose catalog rows are lost](lost-catalog.md)
- [One node for several disks](several-disks.md)
- [I/O on hard disks](disk-scheduling.md)
- [When to compress](compression-timing.md)
- [Extents on the disks](extents.md)
- [New and popular blobs on the SSD](hot-tier.md)

## Redundancy

- [One planner for redundancy](redundancy-planner.md)
- [Fragment format](fragment-format.md)
- [Copyset width](copyset-width.md)
- [Placement groups](placement-groups.md)
- [Hosts and zones that change](failure-domains.md)
- [Encoding beside small saves](encoding-priority.md)
- [Pacing of encoding and repair](background-pacing.md)
- [The rate of coded reads](coded-reads.md)
- [The rates of rebuilding and encoding](rebuild-rate.md)
- [A rolling change of zones](zone-change.md)
- [Width against space on hard disks](fragment-width.md)
- [The passes over a large file](byte-passes.md)
- [The floor and the order of a repair](repair-floor.md)
- [One fragment for a duplicate while a zone is down](spare-fragment.md)
- [Coding during the upload](inline-coding.md)
- [A bound on the backlog of conversions](bounded-backlog.md)
- [Deferred repairs and announced maintenance](deferred-repair.md)
- [Round trips and bytes between sites](site-locality.md)
- [A site above the zone](sites.md)
- [Drains and repairs of small replicas](small-repairs.md)
- [The outage of a zone](zone-outage.md)

## Trees

- [The format of a node](tree-format.md)
- [Reclamation, and its model](tree-reclamation.md)
- [When a reused subtree skips its probes](tree-durability.md)
- [What a token must prove](tree-access.md)
- [Audits, recovery, quotas and backups](tree-operations.md)
- [The HTTP protocol of trees](tree-protocol.md)
- [Trees as tar streams, and in S3](tree-streams.md)
- [The nodes' CPU for the read of a tree](tree-reads.md)
- [The agent's side of trees: extraction, the cache and the mount](tree-cache.md)
- [Trees beside a tar.zst and `put -r`](tree-measurements.md)
- [The checks of trees, and what is left](tree-plan.md)

## Clients and front ends

- [Client failover](client-failover.md)
- [Which node a client calls](endpoint-selection.md)
- [One layer between the protocols and the volume](access-layer.md)
- [Uploading while the client hashes](overlapped-hash.md)
- [The cost of `get -r`](recursive-get.md)
- [Memory for buffered request bodies](request-body-budget.md)
- [Request admission](request-admission.md)
- [The ETag of an S3 object](s3-etag.md)
- [Acknowledging an S3 duplicate without its body](s3-body-skipping.md)
- [Completing a multipart upload across shards](s3-multipart-completion.md)
- [Results of ceph/s3-tests](s3-conformance.md)
- [Registry: own handlers instead of a library](registry-handlers.md)
- [Registry: claims for clients that name the digest last](registry-claims.md)
- [Registry: keeping layers without transactions](registry-layer-ownership.md)
- [Registry: an index keeps its children](registry-indexes.md)
- [Packed batches and trees](packed-batches.md)
- [Derived tokens and OIDC rules](derived-tokens.md)
- [Proof of possession](proof-of-possession.md)
- [Traces of requests](request-traces.md)
- [The gRPC cache for Bazel and moon](remote-execution-api.md)
- [The cost of a multipart upload](multipart-cost.md)

## Policies and administration

- [Usage and quotas of prefixes](prefix-usage.md)
- [Immutability, the trash and the last read](prefix-protection.md)
- [Retention of images](image-retention.md)
- [What counts as logical bytes](logical-bytes.md)
- [Backup](backup.md)
- [Cluster-wide figures without a scan](status-page.md)
- [Which directories `--keep-last` keeps](keep-last.md)
- [Whether hosts can stop](ok-to-stop.md)
- [Rotation of the cluster secret](secret-rotation.md)
- [One cutoff for `--keep-last`](retention-cutoff.md)
- [Finding the hot host](finding-the-hot-host.md)
- [Eviction by size, and files that a build relies on](eviction.md)

## Speed and scale

- [Load generator](load-generator.md)
- [Baseline](baseline.md)
- [Which rerun of the benchmark table to publish](benchmark-noise.md)
- [Measurements of link-first saves](link-first-measurements.md)
- [Where a small save spends its time](small-save-latency.md)
- [The CPU cost of a save](save-cost.md)
- [Small saves in a burst](burst-latency.md)
- [Small saves beside large uploads](bulk-interference.md)
- [The rate of one large transfer](single-stream.md)
- [Peer transport](peer-transport.md)
- [Spreading the reads of a hot file](pull-storm.md)
- [Idle cost in a large cluster](idle-cost.md)
- [Scale measurements](scale-measurements.md)
- [Two regressions of the work on idle and per-message cost](review-regressions.md)
- [Separate machines in three zones](separate-machines.md)
- [Removing cost by kind](cost-by-kind.md)
- [Messages per save](messages-per-save.md)
- [Cold paths in a large, quiet cluster](cold-paths.md)
- [A measured roofline](roofline.md)
- [Two regressions of the tail](tail-regressions.md)
- [Measuring dense hosts without hard disks](dense-measurement.md)
- Goals and earlier figures: [small saves](goals-small-saves.md), [dense hosts](goals-dense-hosts.md), [scale and failures](goals-scale.md)
- [Churn, false alarms and long waits](scale-findings.md)
- [Where the time goes at full size](full-size.md)
- [The cost of a request](request-cost.md)
- [Writes without heartbeats](idle-writes.md)
- [Entries go to a quorum first](quorum-first.md)
- [Gathering background commands](gathered-commands.md)
- [Saves beside a mass delete](bulk-deletes.md)
- [Elections and refusals under load](leader-overload.md)
- [Hot ranges](hot-ranges.md)
- [Reads at followers](follower-reads.md)
- [Striped ranges](stripes.md)
- [The spread of a new cluster](quick-spread.md)
- [Overload of a whole cluster](overload.md)
- [A hint of replicas in the link](replica-hints.md)
- [The cost of a request with six voters](request-wakeups.md)
- [Work on all shards](work-on-all-shards.md)
- [Listing the classes of an index shard](class-listing.md)
- [The goals for large files](goals-large-files.md)
- [Responses on the connection of their message](return-path.md)
- [Batches that reach every index shard](scattered-batches.md)
- [Small saves beside large files at full size](small-beside-large.md)
- [The goals for small files at full size](goals-full-size.md)
- [The leader's time is fetched beside the offer](leader-time-prefetch.md)
- [The tail on VMs with stolen time](stolen-time.md)

## Testing

- [Deterministic simulation](deterministic-simulation.md)
- [An operator's mistakes in the simulation](simulated-operator.md)
- [Bugs that the simulation found](simulation-findings.md)
- [Seeds that did not converge](liveness-failures.md)
- [The fault harness on real processes](process-fault-harness.md)
- [Operator mistakes on real processes](operator-fault-harness.md)
- [Checking the promises under power cuts](power-cut-check.md)
- [The race detector in CI](race-detector.md)
- [Finding flaky tests](flaky-tests.md)
- [Independent check of the promises](promise-check.md)
- [The regression check of version 5](regression-check.md)
- [A check of the build caches and the mount](cache-check.md)
- [A reading of the code that can lose data](code-review.md)
- Verdicts on suspected bugs: [writes](verdicts-writes.md), [content](verdicts-content.md), [recovery](verdicts-recovery.md),
  [backups](verdicts-backup.md), [the registry and clients](verdicts-registry.md), [the checks](verdicts-checks.md), [changed tests](verdicts-changed-tests.md),
  [clocks](verdicts-clocks.md)
