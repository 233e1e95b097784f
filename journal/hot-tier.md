# New and popular blobs on the SSD

Four fifths of the reads are assumed to come within an hour of the save, and a cold read costs a seek for each fragment.
Fragments are [sealed on the SSD](extents.md) anyway, so keeping them there adds no wear.

| Option | Result |
|---|---|
| Move every blob at once | Every read that misses the page cache seeks. |
| Always keep a blob for an hour | An idle cluster takes an hour to settle, and holds SSD space for seeks that it could spare. |
| Keep it only while the reads would take 4% of the disks' time | Chosen. |
| A cache with copies | Not built: the copies would count against the space goals. |

The period shrinks with the SSD's free space, which evicts by last use without a sort.

In [one run of the mix](goals-dense-hosts.md) with the tier and one without, a save with its three reads took 2.3 instead of 8.0 seeks,
and the disks were 12 instead of 34% busy. No hot blob cooled within that run. The rate of 5
reads a second and the four reads before a promotion come from arithmetic, with 8 ms for a seek.
