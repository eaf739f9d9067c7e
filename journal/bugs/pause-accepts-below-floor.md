# A pause between an acceptance and its write reported a tip below the floor as accepted

Found by an independent test of the outbox's fixes, on real processes with `history_s=10`: 12 of 18 tips of desks that were stopped for 30 s got `accepted`, and a new reader never got them.

**Cause.** The floor was checked at the decision, and the report followed the next write. The [fixed schedule of writes](outbox-writes-name-sender.md) widened that interval from one write to up to a second, so it caused this form.
A write that hangs had the same effect in every release.

**Fix.** `HandleWritten` reports an acceptance that is over 2 s old only if a current head still has its floor below the tip. Otherwise it undoes it, as after a failed write, and the tip is decided again.
Undoing every old acceptance would have kept a desk with a slow disk from accepting at all.

The same test then found that a clean stop stored such acceptances, which a polling client first saw after a long stop. The last snapshot now leaves them out.

**What remains, by reading.** A stored acceptance has no position, so a client that has not read it before a stop reads it after a restart of any length. A frozen virtual machine whose monotonic clock stops does not notice the interval.

**Tests.** `TestAcceptanceIsNotReportedIfTheFloorHasPassedItDuringItsWrite` and `TestStopStoresNoAcceptanceThatAwaitsItsWrite`.
