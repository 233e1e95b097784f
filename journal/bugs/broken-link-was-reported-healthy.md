# `ok-to-stop` approved an outage while a link was broken

**Found by** a model's independent test of the operator's commands.

**Symptom.** Two of three hosts could not reach each other. `status` was healthy, and `ok-to-stop` approved the stop of the third.

**Cause.** Both counted each voter that answered the control leader.

**Fix.** Each node calls one of the nodes that it shares a shard with every 5 s, and reports those that fail three times as `link_broken`. Quorums and
the tolerance count only voters that reach each other. `ok-to-stop` also tests the links between the remaining voters at once.

**Cost.** 0.2 calls a second on an idle node. The test of idle traffic now counts them apart from the heartbeats, under the same limit of bytes.

**Wrong guess.** The leader's list of current replicas is not enough: two followers exchange nothing until their leader fails.

**Test.** `TestBrokenLinkBetweenVotersIsReported`.
