# A client with a slow clock fails a write that one node leaves unanswered (open)

- **Found by:** A model's independent test of the Go client. The release of disk format 3 behaves the same.
- **Symptom:** With its clock 5 minutes behind and one of three nodes hung, half of the runs of `put` fail with "outcome unknown:
  idempotency key expired". With two endpoints of which one is down, one failed after the timeout. No answer is wrong.
- **Cause:** The first key has expired by the cluster's time. The client takes another only after a majority of refusals, and only if
  no attempt is unanswered.
- **Rejected:** A new key whenever the refusals date the expiry before the first attempt. The same answers follow a forward jump of those
  nodes' clocks after the silent node has applied the write, which would then apply twice. A new key after the first refusal is safe, but does
  not help if the first attempt goes to the hung node.
- **Workaround:** Correct the clock, or repeat the command. A Go client keeps the offset that it has learned.
- **Test:** `TestClientWithASlowClockWritesAfterAnUnansweredAttempt`, marked as expected to fail.
