# Erasing disks one at a time gave false gaps

An independent fault campaign found it: 9 of 10 relays were erased in turn, and up to 9 nodes recorded a gap.

**Cause.** A refilled node claimed its loss until the stored progress advanced, and each neighbor's claim held that for 10 s. The claims added up until they proved themselves.

**Fix.** The claim ends when the node has caught up and [the vote on a gap](returning-relays-deny-gap.md) has ended. The node is not ready before that.

**Test.** `TestLogsThatAreErasedInTurnCauseNoGap`.
