# A tip's amendments could show its desk's tree rate

**Found by** an independent reading of the code for the sender's anonymity.

**Cause.** A channel keeps to one of a desk's trees per round, by its tag. Answers and amendments have tags of their own, so two of one tip could be released in the same round.
Only the few desks with a public tree rate can do that. A deferral makes it likely, because a desk's waiting tips leave together.

**Fix.** Linked broadcasts outside a channel all use the first tree of a round.

**Test.** `TestAnonymousChannelUsesOneTreeOfATurn`, which fails without the fix.

**Cost.** A desk with a tree rate sends those no faster than any other desk.

**Limit.** An amendment can still leave in the same round as a later tip of its tip's channel.
