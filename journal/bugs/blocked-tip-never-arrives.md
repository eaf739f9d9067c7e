# A tip behind a `blocked` gap can expire undelivered

**Closed by checkpoints.** A listed tip is fetched by its position, whatever its hour, and follows a channel gap as soon as its predecessor is below the floor.
The test is `TestSuccessorOfAGapIsDeliveredDespiteARestartAfterItsExpiry`. The rest describes the state before checkpoints.

A review of [that gap](decline-with-few-holders-leaves-no-gap.md) found it. An accepted tip has an unobtainable predecessor of the same hour, which it does not state as final, and fewer than 5 of the node's neighbors ever deliver it.
Readers get the gap, but not the tip, if it is renewable or the node is down in the 5 minutes before its expiry.

**Cause.** A sender can renew the predecessor for 8 hours after the tip has expired, so the expiry does not show that it is final.

**Failed attempt.** With a renewable predecessor final at that time too, the tip arrived. But two liars could then rule out a deferred predecessor for good: `TestTwoNeighborsCannotRuleOutAPredecessorThatIsRenewedLater` failed.

**What that shows.** Both tests give the node the same frames until the tip expires, and delivering it by then rules out the predecessor, by P3. So no receiver can deliver a renewable tip *before its expiry* without losing one in the other case.
That says nothing about a later delivery, which only the receiver's own rule excludes, or about a node that is down in the last 5 minutes.

**Partly fixed.** A running node keeps the body of such an expired orphan (`expiredorphan.go`). It delivers it after a channel gap once no renewal can arrive, which is 32 hours after the expiry,
or just before a successor that rules out the predecessor anyway. A renewed version replaces it. In `core/blocked_tip_never_arrives` the relay got the tip in 3 of 3 runs, and did not in the one run before the change.

**Cost.** Up to 2 MiB of memory. A forger can fill that, and its own orphans are then delivered late at nodes with a time gap.

**What remains.** The body is only in memory, so a node that is down at the expiry, or restarts in the next 32 hours, never delivers it. Storing it was not built.

**Test.** `TestExpiredOrphansAreDeliveredOnceNoRenewalCanArrive` and the others in its file. `TestBlockedRenewableMessageIsDeliveredDespiteARestartAfterItsExpiry` is expected to fail.
