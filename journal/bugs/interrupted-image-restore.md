# The rerun of an interrupted trash restore skipped absent images

- **Found by:** A model's independent test of the front ends.
- **Symptom:** After Ctrl-C or a node's crash, the rerun of `trash restore -r` exited with 0 and counted absent images as existing. They
  then expired from the trash. Layers of other images stayed in the trash without an entry.
- **Cause:** The restore's check took the reservation of a manifest's path for the manifest, and so did `trash purge`. A cancellation
  could also separate the purge of a version from that of its pins.
- **Fix:** A reservation counts as absent. A purge that has begun ignores the cancellation.
- **Cost:** The rerun waits 5 s for each abandoned reservation. If a node crashes during the purge, the pins stay for the trash's age.
- **Tests:** `TestTrashTakesNoReservationForAStoredManifest`, `TestCanceledRestoreLeavesNoLayerWithoutItsManifestInTheTrash`.
