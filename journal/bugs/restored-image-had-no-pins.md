# Images that were restored after a forced recovery lost their layers again

- **Found by:** A model's independent test of recoveries and restores.
- **Symptom:** An abandoned range had held the pins of some images, but not their manifests. A restore exited with 0, and
  the layers were deleted once their leases had ended.
- **Cause:** A repeated push of a stored manifest assumed that its pins existed.
- **Fix:** Every repeated push writes the paths that its manifest lacks. A writer's `HEAD` of a manifest without one of its
  pins gets 404, so that no client skips that push.
- **Cost:** One batch of lookups for each repeated push.
- **Test:** `TestRepeatedPushRestoresPathsThatAForcedRecoveryHasLost`.
