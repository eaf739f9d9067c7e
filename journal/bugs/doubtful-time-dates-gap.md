# A gap took its append time from a doubtful network time

An independent test of the core suspected it by reading, and unit tests confirmed it. It has not been shown on real processes.

**Cause.** Only messages had the bound on a network time that no majority shares. A node in a minority whose time is ahead could still skip or decline an orphan.
That gap dated all later entries in the future. The skip could also give up a predecessor that the node was not fetching only because of that doubt.

**Fix.** Gaps have the same bound, and a repair has no verdict while the append time is unknown. Nor does a leaf log a message then, which a slow clock would backdate.

**Test.** `TestDoubtfulTimeDoesNotDateAGap`, `TestSkipAwaitsAKnownAppendTime` and `TestLeafLogsNothingWhileItsAppendTimeIsUnknown`.

**Cost.** Such a node's orphans wait until it has a majority again.

**Two related suspicions needed no fix.**

- A skip that a quorum supports ignores an offer whose download takes over 4 s. The predecessor may lie in a recorded time gap then, and readers get a channel gap.
  In a build that awaited the offer, one neighbor that withheld it postponed the skip (`TestWithheldOfferDoesNotPostponeASkipThatAQuorumSupports`).
- A slow clock at the start limits the first proof of a gap, but the recorded gap still covers the loss (`TestProofFromBeforeAClockCorrectionIsExtended`).
