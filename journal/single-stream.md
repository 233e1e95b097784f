# The rate of one large transfer

## Problem

One 4 GiB save ran at about 300 MB/s on a 32-core VM that was 90% idle. The second host received,
decrypted and wrote each block in turn, and the client sent 32 KiB in each system call. `curl` read a cached local
replica at 1,760 MB/s, but a remote or uncached one at 650 to 1,060.

## Saves

Three alternating rounds, native API, in MB/s. In the third round the host slowed the disk down.

| Change, alone | One 1 GiB file | 32 MiB files, 8 clients |
|---|---|---|
| None | 405; 306; 476 | 1,142; 1,203; 1,116 |
| 256 KiB writes in the client | 404; 475; 219 | 1,128; 1,059; 1,098 |
| The second host receives while it writes | 498; 512; 233 | 805; 1,018; 1,104 |
| Direct I/O from the first block after a declared hash has missed | 461; 480; 214 | 1,402; 1,279; 1,272 |
| All three (kept) | 550; 546; 433 | 1,082; 1,253; 1,100 |

Eight clients reach the disk's limit, and there the pipeline seems to cost what direct I/O gains. Through
S3, one 2 GiB file went from 702; 679; 651 to 987; 900; 841.

The native client hashes the file before it sends a byte, at 1.5 GB/s. Uploading meanwhile would hide
that pass, but every duplicate would then be sent in part, by all 5,000 agents of a storm. We did not build it.

## Reads

| Variant | One 1 GiB file, MB/s |
|---|---|
| Six blocks in flight | 1,065; 972; 1,037 |
| Sixteen | 1,070; 1,081; 1,106 |
| And readahead in the client (kept) | 1,176; 1,136; 1,161 |
| And direct reads | 1,126; 1,139; 1,132 |

Client readahead alone gave nothing (1,022; 1,225; 954 against 1,040; 1,003; 983), because the node was then
the limit. Sixteen blocks for each of 2,048 readers would take 32 GiB, so the readers of a node share 48,
with at least four each.

## The client's hash

With one block in the background, the hashing core waited for the reader to wake up after each block.
A queue of three blocks took a 1 GiB read from 867; 1,137; 1,154 to 942; 1,323; 1,343 MB/s, and a 2 GiB
save from 517; 519; 525 to 543; 546; 559.

## Hashing in parallel

The goal for one read is 1,650 MB/s, on a machine that hashes 1,790. On a quiet 32-core VM with 12 nodes, `curl` read a file of 1.5 GB at 1,570 to 2,100 MB/s, and the S3 client at 1,740 to 1,980. The Go client reached 1,350 to
1,390, which was 90% of that machine's SHA-256. Deeper queues did not help. Each cell has the range of six reads, and these variants were not kept:

| The client | MB/s |
|---|---|
| Unchanged | 1,346 to 1,390 |
| Reads 6 buffers ahead instead of 2 | 1,339 to 1,375 |
| Queues 12 blocks for the hash instead of 3 | 1,326 to 1,390 |
| Both | 1,210 to 1,314 |

SHA-256 is serial only for a reader that does not know its intermediate states, and every blob stores them. With the encoding `dedupvol-blocks`, each block arrives with the state at its start. The client hashes eight blocks at a
time, and returns one only if the bytes before it have led to that state. A wrong state therefore costs a resumption, and proves nothing. The same workers decompress, and the copy into the hash's queue is gone.

`BenchmarkLongRead` in `client` reads from a server that only copies memory. On 4 cores of a busy machine, three runs had 1,198, 1,212 and 1,470 MB/s before, and **1,966, 1,590 and 2,070** with blocks.

Reads through 12 nodes on a quiet 32-core VM, with the data in memory, in MB/s of three alternating runs. The first two columns are from one VM. The last two are from another, on which the same client was slower. The
server of "Before" also lacks the relays and the coded uploads. The compressible file is cut from executables.

| `bench stream-read` | Before | Four blocks at a time | The same | **Eight** |
|---|---|---|---|---|
| 1,500 MB | 1,304; 1,428; 1,421 | 1,685; 1,586; 1,702 | 1,403; 1,508; 1,563 | 1,587; 1,479; 1,479 |
| 900 MB, compressible | 1,044; 1,225; 1,260 | 1,110; 1,104; 1,123 | 1,015; 1,045; 1,088 | **1,613; 1,559; 1,446** |
| 137 MB | 1,078; 1,327; 1,293 | 1,288; 1,351; 1,389 | 920; 1,175; 1,098 | 1,171; 1,160; 1,179 |
| 23 MB | 750; 623; 596 | 749; 878; 714 | 357; 447; 525 | 710; 436; 321 |
| S3, 1,500 MB | 1,676; 1,864; 1,922 | 2,000; 1,703; 1,952 | | |
| S3, 900 MB, compressible | 1,693; 1,707; 1,732 | 2,052; 2,151; 2,112 | | |
| `curl` from the registry, 734 MB | 1,529; 1,687; 1,679 | 2,035; 1,869; 1,850 | | |

Four workers made the compressible read slower than before, because each now hashes too. The goal was reached in two of the nine runs with blocks. What remains is the one connection: without any hash, a client gets about 1,900 MB/s.
