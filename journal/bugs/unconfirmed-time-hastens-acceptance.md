# An unconfirmed time made an acceptance early

Found by the random fault schedules 44001549, 44005043 and 44007906, which broke invariant 10. The tips were replicated, so the acceptances were true.
But their moment was not the one that all nodes compute, which can point to the sender if its client reacts visibly.

**Cause.** The outbox timed an acceptance by network time, even while that was unconfirmed. In 44001549, a node that had been frozen was 1.9 s ahead, and accepted 1.7 s early, just before it corrected its time.
In 44005043, a node accepted 118 ms early, 5 s after a restart of all nodes.

**Fix.** While the node is not ready, or its estimate is younger than 128 samples, an acceptance also waits until 2 s of monotonic time after the checkpoint's arrival. A checkpoint's time precedes its arrival, so that is never early.
Awaiting a confirmed time instead would have kept tips pending for as long as the relays disagree.

**Test.** `TestAcceptanceAwaitsItsMomentWhileTheTimeIsUnconfirmed`. The schedules showed the bug with 1 of 16 seeds each, and later changes of the core lost it.

**Cost.** In the first seconds after a start or a step of the clock, an acceptance comes up to 2 s later, and an anonymous one up to 4 s.
