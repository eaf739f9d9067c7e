# Open: an unconfirmed time makes an acceptance early

Found by the random fault schedules 44001549 and 44005043, which break invariant 10. The tips were replicated, so the acceptances are true.
But their moment is not the one that all nodes compute, which can point to the sender if its client reacts visibly.

**Cause.** The outbox times an acceptance by network time, even while that is unconfirmed. In 44001549, a node that had been frozen was 1.9 s ahead, and accepted 1.7 s early, just before it corrected its time.
In 44005043, a node accepted 118 ms early, where the checker allows 100. That was 5 s after a restart of all nodes, so the cause is probably the same; its clock was not traced.
Schedule 44007906 breaks the same invariant, and was not analyzed.

**No fix was tried.** An acceptance could wait for a synchronized clock, but would then stay pending for as long as the relays disagree on the time.

Expected failure: `TestAcceptanceAwaitsItsMomentWhileTheTimeIsUnconfirmed`. The two schedules showed the bug with 1 of 16 seeds each, so any change of the core lost it.
106 small schedules with frozen, paused and restarted nodes did not show it.
