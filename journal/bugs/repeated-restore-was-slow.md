# A repeated restore took several times as long as the first

**Symptom.** A second `backup restore` of 57,390 small files took 9 to 11 s, and the first under 3 s. On four busy cores the factor was six.

**Cause.** The first restore saves in batches. In the second each save was refused, and each file then cost two requests of its own: a listing to
compare it, and a save by hash to confirm its bytes. [The cutoff](../retention-cutoff.md) would have added a third, which renews it.

**Fix.** A restore first reads the attributes of each batch. It confirms each identical content once, and renews the identical files, in one
batch each, without a read of the target. Any other file takes the earlier path.

| Three runs each, alternating | First restore, s | Repeated restore, s |
|---|---|---|
| e0dbde8 | 2.87, 2.70, 2.85 | 11.34, 10.00, 9.04 |
| With the fix | 2.86, 2.66, 2.64 | 3.21, 3.34, 3.15 |

The backup has five copies of Go's `src` directory, 608 MiB, in a local directory. The cluster is that of `dedupvol cluster up`, on one 32-core
VM. The second row includes the other changes since e0dbde8. In single runs on four busy cores with four copies, batches alone took the repeat
from 31.0 to 8.0 s, and confirming each content only once to 6.4 s.

**Test.** `TestRepeatedRestoreSendsNoRequestForEachSmallFile` bounds the number of requests.
