# A move deleted a version that it had not copied

**Found by** a model's independent test of recorded histories.

**Symptom.** In 19 of 20 races with a save of the source, the batch answered 201 and 204, and the saved bytes were at neither
path.

**Cause.** The delete depended only on the success of the copy.

**Fix.** Any write of a copied source gets 424 if the path has another ref than the copy read. The copy's recorded result keeps
that ref, so a repeated batch uses it too. It is not 412, which would be mistaken for the failure of the client's own condition.

**Cost.** A keyed copy that has succeeded is answered with 503 `outcome_unknown` while the write of its source is unfinished.

**Failed attempt.** The condition alone left a hole. Released clients repeat only the operations that got 503, so the delete came
again without its copy. The 503 for the copy makes them repeat both.

**Test.** `TestOutcomesOfInterleavedWrites`, and the workload of the fault tests.
