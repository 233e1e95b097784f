# Usage and quotas of prefixes

`du` had to answer for 100 million paths in about a second and add nothing measurable to a save. Quotas and
`--keep-last` need the same sums. The shards' counters could not serve: they know no prefixes, and a split divides them
only approximately.

## Where the sums live

`BenchmarkUsage` on an 8-core VM, with one shard of a million links that are four directories deep. Three runs each.

| Option | Time to apply a link, µs | Total of one shard | Other costs |
|---|---|---|---|
| Scan on request | 20.7, 22.5, 22.5 | 613 ms | A quota would scan every second |
| A stored row for each directory | 41.8, 42.2, 40.1, on every replica | Not built; one read | A split must recount, and format 1 needs a backfill. Only prefixes that end in a slash |
| **Blocks in the leader's memory** | 23.9, 22.8, 24.7, on the leader | 0.45 ms; 22 ms with 100 directories | A scan of 613 ms for each new leader or descriptor |

Blocks won. They also store nothing, so splits, merges, snapshots, forced recovery and the upgrade need no code, and no
error outlives a leader. The write half of the directory rows is in commit aa73501, and b093641 removes it.

Marking a block as dirty, to be scanned at the next query, would have needed no snapshot. It was dropped on paper: a
build cache writes random keys, so 5,000 saves a second would have a quota scan over a million rows a second.

## Cost to a save

Commit 80239a0 against its parent, alternating, with four nodes on that VM: `bench --clients 256 --count 60000
small-duplicate`. "Policies" are a quota, a trash and a since-read rule on the prefix.

| Build | Saves/s | Server CPU per save, ms |
|---|---|---|
| Before | 6,563 7,048 6,977 7,527 6,597 | 0.893 0.826 0.825 0.796 0.866 |
| After | 6,582 6,257 7,163 8,037 7,310 | 0.892 0.909 0.806 0.736 0.807 |
| After, with policies | 6,598 6,665 6,741 7,274 7,347 | 0.899 0.882 0.885 0.808 0.800 |

The runs of one build differ by more than the builds do, so this excludes only a cost above about 10%.

A first timing of `du`, on 2 million paths in 102 shards, gave 0.14 to 0.60 s. It ran directly after the fill. With a
million paths in 108 shards and a minute's pause, it took 0.03 to 0.05 s. The first run also restored only 570 files a
second, and was too slow to reach its quotas.

## Who checks a quota

None of the alternatives was built.

| Option | Verdict |
|---|---|
| The namespace, when it applies the link | Exact only while the prefix is in one shard. |
| Each node measures when its figure is old | At 12 saves a second per host, spread over many teams, most saves would wait for that. |
| Each node polls the shards | 1,000 nodes times 200 shards a second for one large team. |
| **Each node polls one collector** | One message per node and second. Its loss leaves the figures stale. |

A stale figure that refuses would make `rm` followed by `put` fail, so a refusal waits for a new measurement.

## Uploads and the trash

Parts, chunks and blob leases are temporary links, which no sum counted, so a team could store any amount for a day or
a week. Only the last option was built.

| Option | Verdict |
|---|---|
| Check each upload alone against the free quota | A thousand parts that each fit are still accepted. |
| Count all temporary links in the logical bytes | A lease outlives the push by a day, so every new image would count twice, and a completion would need room for its parts, their concatenation and the object. |
| Give temporary links a second allowance of one quota | The leases of deleted images would block pushes for a day, although `du` shows room. |
| **Mark uploaded bytes, and clear the mark when a manifest references them** | Exact. It costs a manifest push one read for each layer, and one write for each uploaded layer. |

S3 parts moved from `data/ID/` to a path that starts with their object's, so that their sum is a range. The trash is a
second table with the same keys, and shares the blocks: a scan on request would read 13 million rows at each scrape, for
50 deletes a second and three days.
