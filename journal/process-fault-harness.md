# The fault harness on real processes

The simulation stops below the HTTP front ends, the Go client, the TLS transport and the kernel. The
harness has to cover those, without root and within a few minutes of CI.

## Decisions

| Problem | Chosen | Rejected |
|---|---|---|
| Partitions, disk errors, clocks | Wrappers of the transport, file system and clock, behind a build tag | iptables and loop devices need root. libfaketime does not affect Go, which reads the vDSO. |
| A crash at a given step | A breakpoint suspends the coordinator's call, and the test then kills any node, or just waits | Failpoints put hooks in the protocol code and can crash only their own process. A local call bypasses the breakpoint, so the test picks a coordinator that leads neither shard. |
| Ports | A random loopback /24 for each cluster, with fixed ports | An outgoing connection can take a "free" ephemeral port while its node is down. |
| Equal content hides a stale read | Each write stores a unique tag, from which a reader regenerates the bytes | Comparing hashes only. |
| Overwrites hide a lost file | Workers move to new paths every 150 operations, and old paths are only read | A fixed set of paths. |

## What it found

The first run, with a soak of 480 faults, lost no file and read nothing stale. It found these bugs:

| Symptom | Cause | Fix |
|---|---|---|
| `physical_bytes` stayed above 0 in 10 of the 30 clusters, although `fsck` passed | A node died between two writes of an S3 completion or of the end of a registry upload. The remaining hidden files were neither listed nor cancelable, and expired only after 7 days or 24 hours. | One elected node sweeps them every 6 epochs. |
| The Go client gave up on 126 writes | One node's wrong clock refused the idempotency key, and the client then adopted that clock. | It tries other nodes first. |
| Reading 5 GiB through all nodes cost one node 564 MiB | A second reader made every block hot, so the file churned the whole cache, and the garbage collector doubled that. | A file larger than the cache keeps a window: 106 MiB. |
| A truncated large body got 503 `outcome_unknown` | net/http cancels the context before the read fails. | The body's error wins. |

Writing the sweep exposed a fifth, which lost data: the registry kept its intents under `intents/`, a
valid repository name, so it deleted the manifests of `intents/app`. Shared prefixes now start with a colon.

The second soak, of 1,000 faults on 32 clusters, passed. `fsck` passed at most 6.4 s after the load,
and `physical_bytes` reached 0 within 59 s. The Go client gave up on 1 of 244,673 operations. That run
kept no history, so the cause is unknown; the harness now logs it.

## Mistakes in the tests

- The model read S3's `NoSuchUpload` as "the path is absent", which no order can explain for a put. It
  is now a refusal, which must never apply.
- A bound on `du` was to show that a returning host is trimmed, but an open segment is padded with
  zeros. The test now finds each content on exactly two disks.
- A layer delete nearly always beat its manifest push (339 of 339 times in one run). Its delay now
  adapts: 1,977 against 1,191 in the soak.
- The race of the last delete with a link adapted its delay by a factor. The full-size run with 64
  workers then did not finish in 4 minutes. It now moves by a constant step.

### Second reading

A model that had not written these corrections compared each with what it replaced. The first three
predate the harness's first commit, so their originals are known only from the list above.

| Correction | As strict? | Action |
|---|---|---|
| `NoSuchUpload` is a refusal | No. The code accepted every 404 of a put or an S3 delete, from any front end and under any fault, so a lost multipart upload would have passed. | Only that error code is a refusal, and it fails a run in which no clock was shifted. |
| Two disks in place of `du` | Stricter across nodes, but it missed a second copy on one disk, which `du` would count. It was also right to fail in CI: see [residual-garbage.md](residual-garbage.md). | Each of the two disks must hold exactly one copy. |
| The adaptive delay of the layer delete | Yes. It changes no assertion and reaches both orders. The counts of the two orders are logged, not asserted. | None |
| The constant step of the link delay (362d22a) | Yes. The race count and all assertions are unchanged, including that both orders occur. | None |
| A fixed order of the claim holder's failures (362d22a, not listed above) | Yes. All five cases and their assertions remain, and a leader move can no longer end a stalled claim for them. | None |
