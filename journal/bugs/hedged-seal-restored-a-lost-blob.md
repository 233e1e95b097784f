# A test's lost blob was restored by a hedged seal

**Symptom.** `TestDeleteRemovesTheLeaseOfALostBlob` deleted all replicas of a layer, and in 2 of 868 runs fsck never listed it as lost.

**Evidence.** A copy of the test that printed the catalogs failed in 14 of 1,800 runs, with 12 processes on 3 cores. In the failures that were read, two nodes had a blob before the
deletion and none after it. Then the third node had a pending blob with a new ID.

**Cause.** The save had hedged a slow seal to the third node, which finished after the acknowledgement and after the test's deletion. fsck counts
content with an unlisted intact blob as restorable, and is right.

**Fix.** The test runs in virtual time, and lets the save's attempts end before it deletes.
