# Concurrent overwrites within a quota got 507

**Found by:** a model's independent test of the fixes to writes.

**Symptoms:** 4 to 11% of the overwrites of a prefix's only path were refused. So was `aws s3 cp --recursive` of an unchanged
directory at 75% of the quota.

**Cause:** Saves of one path replaced each other's reservations only at equal sizes, and the replaced file's size was subtracted
from a measurement of another version. A part was credited with its own object, but charged with all uploads.

**Fix:** A save ignores the reservations of its path, and is refused only by a measurement during which that path was unchanged.
A part is admitted if all parts for its object fit that object's size.

**Cost:** Near a quota, a part takes one more query, and a save of a constantly changing path can get 503 after 20 measurements.
Unfinished uploads can hold as many bytes as all the objects that they replace.

**Tests:** `TestOverlappingSavesOfOnePathMayDifferInSize`, `TestMeasurementOfAnotherVersionRefusesNoOverwrite`,
`TestPartsMayReplaceSeveralObjectsAtOnce`.

**Further finds,** by models' independent tests of the clients and of histories:

- A save was credited with a concurrent save of its path twice, as a file and as a reservation, and so exceeded the quota. It now
  gets the larger of the two credits (`TestLinkedSaveWithAReservationIsCreditedOnce`).
- Overwrites reserve their full size while that fits, so those of one busy path got another save a 507. While a save waits for others,
  they now read their paths and reserve only their growth. A 507 that no measurement supports needs 2 s and three polls in which
  no save ended; otherwise the answer is 503 (`TestOverwritesOfOnePathRefuseNoOtherSave`).
- A part within its object's size was exempt even beside the parts of deleted objects, so uploads had no bound. All uploads together
  must now fit the quota, or the usage if that is higher (`TestPartsOfDeletedObjectsCountAgainstFurtherParts`).
- A save that fitted then got 503, in 2 of 300 concurrent overwrites of one path. Each poll made room for later saves too, which took it first.
  After three polls, a save that fits the measurement now has priority over later ones that leave it no room. They wait for up to about 4 s
  (`TestGrowingOverwritesStarveNoSaveThatFits`). A save that does not fit still gets 503 while its path changes during every poll.
- That priority first held against all later saves, also for one that could never fit, and its queue had no limit. An independent test saw saves
  of 100 bytes wait for up to 38 s (`TestWaiterDelaysNoSaveThatLeavesRoomForIt`).
