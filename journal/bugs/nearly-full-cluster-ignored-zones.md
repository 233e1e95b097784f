# A nearly full cluster ignored its zones

**Found by** one failure of `TestZoneIsDestroyed`, on a machine whose disk had about 2% free.

**Symptom.** `fsck` passed and the status was healthy, yet three fragments of an `rs(4,2)` file were in the destroyed zone.

**Cause.** A zone counted only if one of its hosts had 2% free. Below that on all hosts, new fragments were placed as if there were one zone. When
space returned, the status used the current values and the planner the coarse records, so nothing was reported or moved.

**Fix.** New fragments always keep the limit of a zone while other hosts can store them. The planner allows for the error of a record, so every host
without `low_space` is a destination.

The test failed in the same way on a file system whose free share rose from 1.99% to 2.02%, and passes there with the fix. A rise from
1.96% to about 2.05% did not show the bug.

**Wrong guess.** The replacement of a failed target can also exceed the limit, but `fsck` reports that as misplaced.

**Test.** `TestNearlyFullClusterKeepsTheLimitOfItsZones` and `TestCoarseRecordsHideNoMisplacedContentInAHealthyCluster`.
