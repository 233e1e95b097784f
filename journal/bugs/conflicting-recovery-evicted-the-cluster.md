# A mistaken recovery evicted the real cluster through a new host

**Found by** a model's independent test of the operator's commands.

**Symptom.** `declare-lost` ran on both sides of a partition. The operator kept the majority and added a host. When a member of the other side
started, the majority exited and refused to start.

**Cause.** That member refused only the nodes that its side had declared lost, so it answered the new host. That one adopted its newer lineage of
control, whose records name the majority as lost. Ignoring a lost node's declarations did not cover records and descriptors.

**Fix.** A node refuses the responses, and from then on the requests, of a peer that has a loss which only lost nodes have declared. The error, which
the control leader logs, says to keep one side and to empty the nodes of the other.

**Why such a member cannot rejoin.** Its shards were forced without the other side, have higher generations, and may have acknowledged writes of
their own. Admitting them would supersede the other side's replicas. Nor can it exit by itself: the two sides are symmetric, so a rule that evicts
one lets a mistaken side evict the right one. Only the operator can choose.

**The member's own log** said only that it reached nobody, because it discarded the responses of the nodes that it holds to be lost. It now compares their
declarations too, and logs the same error while it has no control leader. It needs one of them in `--join` for that.

**Tests.** `TestNewMemberAdoptsNothingFromAConflictingRecovery` and `TestMemberOfAMistakenRecoveryLogsTheRemedyAndRejoinsEmpty`.
