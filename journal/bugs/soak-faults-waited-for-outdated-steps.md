# Faults of the soak waited for steps that large clusters no longer take

- **Found by:** The first soaks since clusters of 8 or more hosts began to code uploads and to offer small bodies. Only the soak
  runs these faults on more than 5 nodes, and CI does not run the soak.
- **Symptom:** Clusters of 9 and 14 nodes failed with a timeout after 5 minutes. The product was right each time.

  | Commit | Faults | Clusters passed | Failed |
  |---|---|---|---|
  | about 24b496cd | 282 | 9 | 3, by the first two faults below |
  | 398a3591 | 561 | 20 | 1, by the third (seed 92021): 196 saves passed the breakpoint |

  Both runs were stopped before their other clusters had ended.
- **Causes and fixes:**

  | Fault | Waited for | What a large cluster does | Fix |
  |---|---|---|---|
  | kill agent | The first MiB of the body on a disk, after 6 MiB | It writes nothing before 8 MiB, and then divides each block among fragments. | It sends 22 of 24 MiB, and waits for the first 4 KiB. |
  | remove a host before Commit (and Link) | Two replicas of a 6 MiB upload | It writes fragments, and links only after the Commit. | It sends 24 MiB with the hash, and removes the host of the first fragment. |
  | The four faults before the second seal | A `content.Put` | It seals a small body by `content.Offer`. | The breakpoint suspends both calls, and the fault waits for the coordinator's replica as the first seal. |
  | Those that need a small replica on a given node, such as "old disk" and the clones | A replica on the coordinator | It offers the body to three voters of the index shard. | Every second attempt has `Expect: 100-continue`, which prevents the offer. |

  The last was found by reading, and has not timed out: that takes a node that votes in no index shard. On 9 nodes with 8 index
  shards, 27 of 72 plain saves left a replica on their coordinator, and 72 of 72 with the header.
- **Why the third hid:** A save makes no offer while the index shards have fewer voters in total than the cluster has members, and
  an offer that times out falls back to `content.Put`. The fault passed once in 2.4 s on 14 nodes, and once in 301 s on 9.
- **Tests:** `TestSoak`. All 40 combinations of a step and an action also passed in sequence, on 9 and on 14 nodes.
- **After the fixes:** Seeds 93001 to 93017 ran 485 faults on 17 clusters, and all passed. Of them, 3 had 9 nodes, 2 had 14,
  and 2 used `--disk`.
- **A gap beside it:** The soak injected no power cut, only kills. With the two new faults alone (`-fault power`), seeds 93101 to
  93103, 93105 and 93106 ran 80 on clusters of 4 to 14 nodes, and all passed.
