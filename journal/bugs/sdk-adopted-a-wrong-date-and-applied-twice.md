# An SDK adopted one node's wrong `Date`, and its retry applied twice

**Found by** a model's independent test of [the repair for signatures](pruned-alternate-result-applied-twice.md), with the AWS SDK for Go. It was a regression of that repair.

**Symptom.** A node was 2 hours ahead. It accepted a correctly signed CopyObject, whose connection was then reset. The SDK signed the retry with the `Date` of that
response, so the copy applied again and undid a later save.

**Cause.** The node accepted either time, but always sent its own. Attempts that are signed more than a retry span apart are different operations.

**Fix.** The response to a signature that is valid only by the cluster's time has that time as its `Date`. A client with a correct clock therefore never adopts the wrong one,
whichever node gets its first attempt. It costs nothing.

**Rejected.** Judging by the local clock alone, as e20d869 does, tells a correct client to adopt the wrong time after its first attempt has applied on another node.

**Limit.** A client whose own clock matches neither time is told the node's, and its attempts can then be signed too far apart.

**Test.** `TestNodeWithAWrongClockSendsACorrectClientTheClusterTime`.
