# A pause between an acceptance and its write reported a tip below the floor as accepted

Found by an independent test of the outbox's fixes, on real processes with `history_s=10`: 12 of 18 tips of desks that were stopped for 30 s got `accepted`, and a new reader never got them.

**Cause.** The floor was checked at the decision, and the report followed the next write. The [fixed schedule of writes](outbox-writes-name-sender.md) widened that interval from one write to up to a second, so it caused this form.
A write that hangs had the same effect in every release.

**Fix.** `HandleWritten` reports an acceptance that is over 2 s old only if a current head still has its floor below the tip. Otherwise it undoes it, as after a failed write, and the tip is decided again.
Undoing every old acceptance would have kept a desk with a slow disk from accepting at all.

The same test then found that a clean stop stored such acceptances, which a polling client first saw after a long stop. The last snapshot now leaves them out.

**A stored acceptance stays, however late a client reads it.** The node has offered it to its clients from the write on, and P1's 30 s count from then. No other answer is possible after a crash:
take two runs that crash just after the write, in only one of which the response has reached the client. Both have the same disk, so the next process gives one answer. Any but `accepted` would change a final state in the first run.
A client in the second run is like one that reads the receipt late at a running node.

**What remains, by reading.** A frozen virtual machine whose monotonic clock stops does not notice the interval.

**Tests.** `TestAcceptanceIsNotReportedIfTheFloorHasPassedItDuringItsWrite` and `TestStopStoresNoAcceptanceThatAwaitsItsWrite`.
