# Load generator

## Problem

The speed goals are ratios to other stores. One program must drive them all with new, incompressible
data, check every byte, and not be the bottleneck at 50,000 requests/s.

## Decisions

The alternatives were rejected by reasoning, not built.

| Question | Choice | Alternative |
|---|---|---|
| Content | An AES-CTR key stream indexed by content ID and offset. A 4 GiB file needs no memory, and a read is checked by XOR against the same stream. | One random buffer with a unique header is cheaper, but a store that deduplicates blocks would store it once. |
| Seed | It fixes operations and sizes; the AES key is random. | With seeded bytes, a second run on one cluster would measure duplicates as new. |
| Duplicates | Drawn from files saved before the timed phase. | Drawing from the phase's own saves makes the class of a request depend on timing. |
| Native requests | The public client, as users run it. | A bare HTTP loop would omit hashing and idempotency keys. |
| S3 requests | A signer over `net/http`, with no retry. | An SDK adds checksums and multipart, and hides failures. |

## Cost

CPU time of the whole `bench --keep` process in native mode, 16 KiB files, 64 clients, on a busy
2-core VM. One run each.

| Workload | Requests, untimed ones included | User + system | Per request |
|---|---|---|---|
| `read --count 10000` | 11,002 | 1.69 s | 154 µs |
| `small-new --count 2000` | 4,000 | 1.11 s | 277 µs |

At that cost, 50,000 reads/s take about 8 cores. This is an extrapolation: the rate was not reached on
this machine. An open loop prints its start lag, which shows when the generator falls behind.

## Bursts

`cron` stands for 5,000 machines in one process. Runs are on a 32-core VM, in alternating rounds. Over HTTP,
the VM's host was overloaded in rounds 2 and 3, and round 2 timed out before its last variant. For eight
processes, a cell describes the process with the median p99.

| Variant | Start lag p99 in ms | Save p99 in ms | Generator CPU per save in ms |
|---|---|---|---|
| HTTP, `--heap 0` | 136; 2,352; 237 | 822; 6,953; 3,153 | 0.65; 2.69; 1.43 |
| HTTP, 1 GiB of heap touched beforehand (kept) | 6; 801; 196 | 425; 6,186; 1,246 | 0.26; 0.67; 0.32 |
| the same in eight processes | 6; none; 19 | 453; none; 1,230 | |
| HTTPS, one process | 191; 125; 71 | 863; 660; 668 | 0.70; 0.66; 0.65 |
| HTTPS, eight processes | 21; 12; 38 | 724; 774; 733 | |

Several processes start their requests earlier, but the saves end no sooner, so `bench` remains one process.
The machine is the limit: over HTTPS, clients and nodes need 21 CPU-seconds, which is 650 ms of 32 cores.
