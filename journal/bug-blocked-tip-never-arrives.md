# Open: a tip behind a `blocked` gap can expire undelivered

A review of [that gap](bug-decline-with-few-holders-leaves-no-gap.md) found it. An accepted tip has an unobtainable predecessor of the same hour, which it does not state as final, and fewer than 5 of the node's neighbors ever deliver it.
Readers get the gap, but not the tip, if it is renewable or the node is down in the 5 minutes before its expiry.

**Cause.** A sender can renew the predecessor for 4 hours after the tip has expired, so the expiry does not show that it is final.

**Failed attempt.** With a renewable predecessor final at that time too, the tip arrived. But two liars could then rule out a deferred predecessor for good: `TestTwoNeighborsCannotRuleOutAPredecessorThatIsRenewedLater` failed.

**Why no rule of the receiver fixes it.** Both tests give the node the same frames until the tip expires. Delivering it by then rules out the predecessor, by P3, and a later delivery is excluded by the expiry.
So one of the two cases loses a tip, and this one needs no trust in neighbors. A sender could instead fail a predecessor at its first expiry, which loses the tips that renewal saves.

**Test.** `TestBlockedRenewableMessageIsDeliveredBeforeItExpires` is expected to fail.
