# `ok-to-stop` missed files that the index had not received

**Found by** a model that read the check beside the save protocol.

**Symptom.** The check approved the stop of both hosts of a file whose coordinator had died between its `Link` and its `Commit`.

**Cause.** It reads only the index, which learns of a link after the acknowledgement. Until then an entry may be absent, or count as released.

**Fix.** The check first waits until the acquisitions that are queued at its start have been delivered, and answers 503 after 10 s.
It does not wait for an empty queue, which a busy cluster never has.

**Cost.** At least one further read of each namespace shard.

**Test.** `TestStopCheckCountsALinkThatTheIndexLacks`.
