# Uploading while the client hashes

The client hashed a file at 1.5 GB/s and only then sent it, so one new 4 GiB file could not pass 540 MB/s. It
may send earlier only if it knows that the content is new, or all 5,000 agents of a storm would send most of it.

| Option | Verdict |
|---|---|
| Always send, and stop when the hash hits | Not built. On a fast link the upload keeps up with the hash, so a duplicate is sent whole. |
| A claim on the size and the hash of the first MiB | Not enough. A claim lives in memory for seconds, and later duplicates would upload again. |
| That key in the index | Not built. It needs a second table on another shard, kept consistent with the entries. |
| **That claim, and an expiring marker in the namespace** | Kept. It costs one empty file for each content of 128 MiB or more, and a wrong answer costs only time. |

On an 8-core VM the release saved 4 GiB at 499 MB/s, and this design at 786 and 747. Both replicas' writers then spent
93% of their time in direct writes to the one shared disk, which is why it misses the goal of 800. Six concurrent
`put` commands of one new 474 MB file sent it exactly once.

**A wrong baseline.** The first comparison showed no gain: 710 and 718 MB/s against 717 and 752. Its load generator was the
new client, and the released server ignores the new header, so both sides overlapped. That server also ignores the
trailer, so the client now compares the hash in the answer.

Content from before the upgrade has no marker. Its first duplicate is uploaded, until the client's hash is done if the
link is slow, or whole if it is fast.
