# A node that was changing its epoch counted as current with an old head

**Found by** an independent test of the fixes, from reading.

**How it showed.** In a test of gossip, a returning node got a new epoch while its log was slow. It counted as current at height 7 of 18, and distrusted all its links for a minute.

**Cause.** The inbox ignores checkpoints until it has undone the void positions. Gossip went on requesting heads, saw no progress, and took each honest neighbor's height for a lie.

**Fix.** While the inbox takes no checkpoints, gossip requests no heads, and does not count an ignored reply against its sender.

**Test.** `TestPeerThatChangesItsEpochDoesNotTakeNewerHeadsForUseless`.
