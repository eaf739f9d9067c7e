# After a crash, a tip that was waiting at its desk could not be cancelled

**Found by** reading, in an independent test of the deferral.

**Symptom.** A tip that had never left, and was deferred for hours after a clean stop, became uncancellable at a crash. `retract` then published it with its retraction.

**Cause.** A burst starts before a write records it, so only a clean stop proved that none had started.

**Fix.** While a tip that has had no burst is held or deferred, its record has a flag, and no burst starts until a write without that flag has succeeded. The node drops the flag 4 s before the wait ends, because a tip that left just after a write would show that it had waited.
Any other pending tip may really have left at a crash.

**A regression.** The flag at first omitted the tips that only wait behind another. An independent test then cancelled a tip after a crash at 10 of 10 desks, whose corrections were published without it.
Successors and amendments now share the flag of what they await. And any pending amendment prevents its tip's cancellation, not only one that can be cancelled itself.
The tests are `TestBroadcastsBehindADeferredTipAreCancelledFirstAfterACrash` and `TestCancellationReleasesNoAmendmentThatMayHaveLeft`.

The same review found that a restored backup from a clean stop counted as proof that its tips had never left. After a rebuilt index, such a tip was renewed without limit, and could be delivered twice. A restoration now ends that proof.

**Tests.** `TestDeferredBroadcastThatHasNeverLeftIsCancellableAfterCrashes`, `TestDeferredBroadcastLeavesOnlyAfterACrashCouldNotMakeItCancellable` and `TestRestoredBroadcastIsNotTakenForUnsentAfterARebuiltIndex`.

**Cost.** Such a tip does not leave while the outbox cannot be written. The outbox's format has version 8.
