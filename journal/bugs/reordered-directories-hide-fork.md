# An appointment that reordered the directories hid an earlier fork

**Found by** a review of the fixes, from reading.

**How it showed.** In a test of the epochs, a valid report of [a fork](fork-loses-tip-without-a-gap.md) was refused two appointments later, although its three signers were still directories. A lost tip would have left no gap.

**Cause.** An epoch drops the keys of a term below the floor, and nodes then verify that term's conflicts with the present keys. They looked up each signer by its old index, and expected the present quorum.
A different order of the directories, or six in place of four, failed that check.

**Fix.** Nodes try each signature against all present keys, and need three distinct ones, or that of a single directory. Two directories can already fork the chain, so three gain nothing from this.

**Test.** `TestConflictStaysValidIfItsSignersChangeTheirIndexes`.

**Cost.** Such a report takes up to 42 verifications instead of 8. A link can send only 128 reports a second.
