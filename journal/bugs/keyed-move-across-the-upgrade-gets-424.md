# A keyed move that spans the upgrade to disk format 4 gets 424

**Found by** a model's independent test of upgrades under load.

**Symptom.** The copy of a keyed move applied on e20d869. After the upgrade, the repeated batch got 201 for the copy, and 424 "overwritten after it was copied" for the
delete, although nothing had overwritten the source. The source stayed.

**Cause.** The delete may remove only the version that was copied, and results of disk format 3 do not record it.

**Decision.** It stays, as an upgrade step in the changelog. Without the version, the delete could remove a file that was never copied, which was the loss that the
new rule ends. The same bytes would not show the same version either.
