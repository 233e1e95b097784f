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

**The gain is not measured.** `dense -ssd-in-memory mix` ran out of memory on a 32 GiB VM before it gave a figure. The rate of 5
reads a second and the four reads before a promotion come from arithmetic, with 8 ms for a seek.
