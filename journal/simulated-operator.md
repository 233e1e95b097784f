# An operator's mistakes in the simulation

100,000 seeds passed on a product that lost acknowledged writes after an address swap, a cloned disk
or a removal under load. One type, `host`, was a machine, an address, a disk and a process, so no fault
could separate them. Nodes were removed only after the load had ended.

## Design

| Question | Chosen | Rejected |
|---|---|---|
| What does the operator know? | Which disks are gone, and the commands that `status` and its errors name. Missing advice fails a seed. | Calling `ForceRecovery` whenever a disk is erased. That hides a cluster that waits in silence. |
| How is placement judged? | By the flags that the processes were given | By `fsck` alone, which shares its rules and its member records with repair |
| How does a command arrive late? | One request's goroutines stall before or after a random call, and the fault then causes the split or the removal | Pausing the whole node until a split happens: 3 catches in 8,948 seeds. Holding calls by name: that depends on the order of a save's steps. |
| What holds after a lost quorum? | Right bytes and convergence, and then every check again on new paths | Ending the seed there, which leaves the recovered cluster untested |

## Results before the fixes

The product was that of b4d2f08, and the simulation that of eb6fb9e. 21 of the first 64 seeds failed.

| Fault | First seed | Symptom |
|---|---|---|
| Old disk beside a swapped address | 1 | An index shard never has a leader again. With only that fault, seed 5 is not linearizable and seed 6 has a link without a ref. |
| Twins | 9; 12 | A link misses stored content; both twins still run after 5 minutes. |
| Removal under load | 45 | An entry lists the removed node. |
| Shared host; shared zone | 3; 11 | Both replicas stay there. |
| Lost blob catalog | 7 | Blob files are never reclaimed. |
| Pausing control leader | 64 | A killed node is never marked dead. |

## Results after the fixes

On 0960252, 5 of 2,500 seeds failed, at 0.72 s of CPU each.

| Seeds | Cause |
|---|---|
| 1778, 1928 | A stale address hint |
| 1810 | The balancer removed a paused voter before it promoted the learner. One of the two others then lost its disk. |
| 2436 | It promoted a twice emptied host beside its predecessor, which still counted as current. |
| 63 | The simulation cloned a directory that an earlier twin had disabled. |

`rule-2-split-drops-floor` was caught at seed 14, instead of 5,765. The weakest mutation was then
`rule-11-accept-expired-key`, at seed 1,549, and only 10 reads resolved their path again. Stalled saves
with keys and stalled reads were added for those two.

## Wrong guesses

- Losing the victim's disk repeatedly seemed to be one fault at a time. Once the victim can change its host
  or address, two of its node IDs can be voters of one shard. Seeds with operator faults lose one node in a round.
- A failing seed seemed as cheap as a passing one. One that waits 5 simulated minutes costs several seconds of CPU, and
  one was seen at 1.8 GB, because the workers do not collect garbage.
