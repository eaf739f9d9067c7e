# A tip that few neighbors had delivered was declined without a gap

An independent review of changed tests found it. If a tip's predecessor was unobtainable and at most `fault_bound` of a node's neighbors had delivered the tip, the node ended with neither the tip nor a gap.
Its sender can report it as accepted: the script shows that for a tip that was signed just after its predecessor's acceptance, and so does not state that one as final.

**Cause.** The same answers come for an accepted tip, for a forgery, and for a tip whose predecessor colluders are still dropping. The node had only two outcomes, and each is wrong in one of these cases.

**Failed attempt.** The first fix of [declines without a gap](declined-tip-leaves-no-gap.md) gave a time gap on the word of a quarter of the neighbors. [Two forgers](two-forgers-cause-time-gaps.md) then
told readers every 5 s that any tip might be missing.

**Rejected on paper.** Skipping the predecessor would let one neighbor rule out a pending tip for good. Failing the tip at its sender does not help nodes that return after the acceptance.

**Fix.** A third outcome that is true in all three cases: a `blocked` gap names the channel and rules out nothing. It needs no neighbor's word, and a full orphan set gives it too.
And a predecessor that cannot be renewed counts as final from 5 minutes before its expiry, because its sender has failed it by then, so the tip is delivered before it expires.

**Test.** `TestDeclinedOrphanThatTwoNeighborsHaveDeliveredGivesAGap`, `TestBlockedOrphanIsDeliveredBeforeItExpires` and `TestOrphanWithoutRoomInTheInboxGivesAGap`.

**Cost.** Readers see a new kind of gap. A forger can cause one for each orphan of its own channels, at nodes with a time gap. Each counts toward the flood threshold, like a tip that it could send instead.
The tip itself can be a day late, or [never arrive](blocked-tip-never-arrives.md). An earlier release shows a stored `blocked` gap as a time gap.
