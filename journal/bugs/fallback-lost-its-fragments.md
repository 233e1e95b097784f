# A coded save lost the fragments from which it fell back to replicas

**Symptom.** `TestCodedSaveSurvivesFailuresDuringAndAfterItsUpload` got a 503 with one of 11 hosts paused and another killed. With three copies of the
test on four cores, one of the first three runs failed. No acknowledged data was affected.

**Evidence.** The full message had "blob ... is not in the catalog" from a host that had not failed, and had sealed its fragment.

**Cause.** Seven hosts sealed their fragments at once. The save then waited over 4 s for the paused one, with which it would have needed no replicas. A sealed
blob is pending, and its host deletes it two epochs later unless the index lists it. The test's epochs last 1 s, so the fragments were gone when the replicas
were to be decoded from them. The test usually passed because the two failed hosts also delayed the watermark. With the default epochs of 10 s, the wait exceeds two of
them from about 1.6 GB on. A replica that a replacement host pulls had the same race, with a wait of 1 s.

**Fix.** A session pins the blob that it has sealed, and the save keeps the sessions of its fragments until its last replica is sealed. Nothing depends on time.

| Not chosen | Reason |
|---|---|
| Seal again before the fallback | It shortens the race, but a replica host can be late too. |
| Leases from the coordinator | They cost every save a call to each host, or come too late. |

`TestFallbackToReplicasOutlastsThePendingFragments` deletes the fragments during the wait.
