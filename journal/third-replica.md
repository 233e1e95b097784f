# The third replica is written during the save

## Problem

New content had two replicas until its conversion, which began after 10 to 20 s and fell behind under load. At 9,830 new files a second, 82% of them were in that state. A small seal also waited for both
of its hosts, and its hedge started only after 50 ms.

## Design

From 8 hosts on, a save starts three replicas and continues after two. That is a hedge without a delay, and its surplus is the replica that the content needs anyway.

| Who lists the third | Verdict |
|---|---|
| `Link` and `Commit`, before it is sealed | The entry could list a blob that never exists, and its epoch is not known yet. |
| A `Commit` that waits a little for it | The save would wait for the slowest host again. |
| **A repair's conditional command after the `Commit`** | Chosen. It needs no new command and no gate, and every failure leaves the old state: two replicas and a queued conversion. |

For small content, that command waits up to a second for the shard's [next log entry](gathered-commands.md). For large content it does not, because duplicates are hashed until it has applied. For the same reason,
a large duplicate ignores a cached entry with two replicas.

A large body without a declared hash is usually a duplicate. It still streams to two hosts, and the third pulls it after the seal.

## Results

With [paused hosts](fewer-hosts-per-save.md#method), the share of new saves over 25 ms fell from 7.0-7.7% to 2.5-6.0%. `TestNewContentSurvivesTwoLostHostsSoonAfterItsSave` stops two hosts 2 s after a save.

Small content costs the same bytes as before. Content that is coded later costs one more write and one more transfer of each byte. Two clients saved 16 new files of 32 MiB on 12 nodes that shared
4 cores of a busy machine, in three alternating runs:

| | Two replicas | Three |
|---|---|---|
| Disk writes for each byte, until coded | 3.5 | 4.5 |
| CPU during the saves, ms for each MB | 4.2, 4.3, 4.7 | 6.9, 7.0, 7.4 |
| CPU until coded, with idle time | 15.0, 15.5, 16.7 | 17.8, 17.9, 19.1 |
| p50 of a save | 170, 226, 282 ms | 264, 291, 330 ms |

Where the hosts share saturated cores or disks, large new files are therefore slower than before. Coding them during the upload would remove that cost.

## Mistakes

- The third host first came from the hedge's choice, which was random whenever the next node of the ring shared a zone with a holder. That is now the final placement of all small content, and each further set
  of three hosts is another way to lose some. Excluding the first zone while searching for the group was wrong too: every ring then matched, and one node used 59 sets instead of 8.
- A mutation that lists the third replica with the current epoch survived 650 seeds, and was dropped. It needs a pause of several epochs within the milliseconds after a `Commit`.
  `rule-7-acknowledge-one-replica` failed at seed 9. The model was not extended, because it leaves out the copies of repairs.

## Oldest first

The table of a class is ordered by fingerprint. In that order, the longest wait is about twice that of a queue. A table ordered by epoch would cost a row for each new entry. Instead, each scan of a class
converts only the oldest eighth of the period that its backlog spans. When 400 files of two ages became due at once, 86 of the newer ones were coded before a third of the older; now fewer than 20 are. The scans also yield `encoding_backlog_seconds`.

Saves are not slowed when that age grows. The backlog now costs space, and no longer durability.

## Left

If another upload has created the entry first, the conditional command fails, and the third replica is an orphan. Its removal raises the watermark early.
