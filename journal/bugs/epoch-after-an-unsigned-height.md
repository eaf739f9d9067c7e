# Open: an epoch starts after heights that had no quorum

Found by the random fault schedule 44002275.

**Cause.** After a pause of the directories, height 32 got its quorum of signatures before heights 28 to 31. A new epoch started from it at once, and ended the old term.
No node could ever get the skipped checkpoints, so nothing was replicated again, and 151 tips stayed pending.

**Proposed fix.** A directory certifies a height above its node's head only after its earlier ones. The schedule passes with that.
