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
