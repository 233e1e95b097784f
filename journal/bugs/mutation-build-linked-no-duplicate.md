# The build with mutations linked no duplicate

**Found by** a run of the mutations, in which one that omits the ref of every duplicate survived 300 seeds.

**Cause.** A fix had put a `!` before the text that another mutation replaces with `MUTATED || …`. The negation then bound to `MUTATED`
alone, so in that build every save took stored content for not durable, and sealed its own blobs. The product and the plain
simulation were not affected.

**Fix.** Parentheses. The other replacements with `||` or `&&` were read in their present lines, and are right.

**Wrong guess.** That duplicates had come to name their blobs in the link, which would have made only that one mutation void.

**Test.** `make mutations MUTATION=rule-1-no-acquisition`
