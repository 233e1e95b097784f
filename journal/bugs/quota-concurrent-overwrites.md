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
