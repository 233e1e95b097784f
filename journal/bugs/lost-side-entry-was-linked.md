# A host that had joined the lost side linked that side's content

**Found by** a model's independent test of the operator's procedures, in two forms.

**Symptoms.** A save on such a host got 201 while the partition healed, or up to a minute later. Its path then read 500 permanently, and the
real version was gone.

**Cause.** The save had its entry from the replaced index, and its link reached the real namespace, whose floor says nothing about that
index. The node cleared its cache when it learned of the loss, but saves in progress and lookups by the old shard map refilled it.

**Fix.** Each answer of the index has its shard's generation, which the cache keeps and the link carries. Sealed blobs get that of the shard
map before their commit. A namespace leader that knows the shard's replacement proposes the link only as a query for its result. The save is
then fenced, and asks the index again.

**Rejected.** A check in the coordinator, by its losses or its map: it can learn of the real namespace before the real index, even between two
attempts of one command.

**Cost.** One integer in each entry and link command. Once a node has been declared lost, leaders decode each link once more.

**Test.** `TestEntryOfTheLostSideIsNotLinked`.
