# `ok-to-stop` counted only the new voters of a joint configuration

**Found by** a model's reading of the code, and then by a test.

**Symptom.** While a voter moved within a host, the check allowed a stop that left the old configuration without a majority.

**Cause.** A joint descriptor lists the outgoing voter as a learner, and the check counted one set of voters.

**Fix.** The check, and the tolerated failures in `status`, evaluate each configuration.

**Test.** `TestStopCheckNeedsAMajorityOfBothConfigurations`.
