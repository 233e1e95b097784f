# A hedged save left both replicas in one zone

**Found by** the first run on 400 hosts in 25 zones, which reported `content_misplaced` on up to 136 hosts without any fault.

**Symptom.** The report was true. 24 processes in 6 zones on 4 cores showed it within 30 s of a fill. All five pairs of hosts that they logged
were two hosts of one zone. The loss of that zone before the repair would have lost acknowledged content.

**Cause.** A save goes to the local node and to one in another zone. If either is late, it also goes to a third, and keeps the first two that succeed.
The third was chosen like a third replica, which may share a zone with one of the others.

**Fix.** Each attempt of an upload gets a zone of its own. Without a further zone, it avoids that of the first attempt to succeed.

**Limit.** With more attempts than zones, as in any hedge in two zones, the two that succeed can still share one. Repair then moves a replica, and `status` reports it meanwhile.

**Wrong guess.** Two concurrent saves of one content can list two blobs on one host, which counts as misplaced too. No logged case was of that kind.

**Test.** `TestAnyTwoAttemptsOfAnUploadAreInDifferentZones`.
