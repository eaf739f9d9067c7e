# An epoch started after heights that had no quorum

Found by the random fault schedule 44002275.

**Cause.** After a pause of the directories, height 32 got its quorum of signatures before heights 28 to 31. A new epoch started from it at once, and ended the old term.
No node could ever get the skipped checkpoints, so nothing was replicated again, and 151 tips stayed pending.

**Fix.** A directory certifies a height above its node's head only after its earlier ones.

**Test.** The schedule `epoch-after-an-unsigned-height`.
