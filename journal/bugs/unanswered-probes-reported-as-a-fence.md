# Unanswered probes were reported as a fence

[The ninth check](../promise-check.md#ninth-check) saw four saves by hash fail with "was fenced or overtaken 8 times" during partitions. No link had been sent.

A coordinator that cannot reach the hosts of a content asks the index leader for a repair. That leader reaches them, and succeeds at once. The coordinator probes again, and after eight rounds met the limit that all steps share,
whose message named only its usual cause. The refusal was right. It now says that too few hosts have confirmed the content.

`TestSaveWhoseProbesGetNoAnswerNamesThatCause` drops the probes of one node. That node must not lead the index shard, or the repair itself fails, with a correct message.
