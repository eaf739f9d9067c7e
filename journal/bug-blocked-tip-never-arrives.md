# Open: a tip behind a `blocked` gap can expire undelivered

A review of [that gap](bug-decline-with-few-holders-leaves-no-gap.md) found it. An accepted tip has an unobtainable predecessor of the same hour, which it does not state as final, and fewer than 5 of the node's neighbors ever deliver it.
Readers get the gap, but not the tip, if it is renewable or the node is down in the 5 minutes before its expiry.

**Cause.** A sender can renew the predecessor for 8 hours after the tip has expired, so the expiry does not show that it is final.

**Failed attempt.** With a renewable predecessor final at that time too, the tip arrived. But two liars could then rule out a deferred predecessor for good: `TestTwoNeighborsCannotRuleOutAPredecessorThatIsRenewedLater` failed.

**What that shows.** Both tests give the node the same frames until the tip expires, and delivering it by then rules out the predecessor, by P3. So no receiver can deliver a renewable tip *before its expiry* without losing one in the other case.
That says nothing about a later delivery, which only the receiver's own rule excludes, or about a node that is down in the last 5 minutes.

**Left to try.** The receiver has the body. It could keep it until no renewal of the predecessor can arrive, which is 32 hours after the tip's expiry, and deliver it then.
It would have to store the body, which also covers the node that was down, and keep the keys of that hour for longer, for P2. This was not built.
A sender could instead fail a predecessor at its first expiry, which loses the tips that renewal saves.

**Test.** `TestBlockedRenewableMessageIsDeliveredBeforeItExpires` is expected to fail. No test covers the node that is down.
