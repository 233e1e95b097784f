# The regression check of version 5

The reproductions of e20d869's bugs are 135 scripts outside the project. Each runs with and without its trigger, and all ran on d9c44d8c and on 1ac04863.

| Scripts | Result |
|---|---|
| 127 | Passed |
| A restore beside an unreadable object | The cluster still had that file, which a restore now keeps without reading the backup. It passes if the file is deleted first. |
| A tag that is pushed during a restore | Its control pushed twice, and expected the first push. It passes with the last. |
| An overwriting restore under `--keep-last` | It waited for a deletion that the [new rule](../docs/reference/prefixes.md) makes only after a further build. It passes with that build. |
| A merge beside a shard without a quorum | It looked for shards with three voters. It passes with four. |
| Four | As on e0dbde8: one shows the known issue of layers that are compressed while they are pushed, two expect behavior that earlier fixes changed, and one misses its set-up. |

| Other checks | Result |
|---|---|
| The upgrades from all four releases | All passed once. A second run showed [a diverged replica](bugs/replica-diverged-after-an-upgrade-from-format-1.md). |
| The [tenth check](promise-check.md#tenth-check), again on 21de5b3e | 20 of 20 scenarios passed, with 123,059 operations and 183 faults. |
| The 81 unit tests that were new or changed since d9c44d8c, 30 times each | All passed. One further test had [failed in 14 of 100 runs](bugs/shard-beside-a-dead-site-kept-five-voters.md). |
| [Seeds and mutations](simulation-findings.md#seeds-from-5000001-at-version-5), [the soak](bugs/soak-faults-waited-for-outdated-steps.md) and [the race detector](race-detector.md) | See their entries. |
