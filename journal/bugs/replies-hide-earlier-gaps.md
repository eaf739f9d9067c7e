# `replies` hid a missing question that preceded its tip in the log

**Found.** By two independent tests, of the clients and under faults. Retention had removed the question, or a download budget had skipped it.

**Cause.** Only gaps after the tip's position counted, but a catch-up logs the newest entries first.

**Fix.** An earlier gap counts too, unless it ends over an hour before the tip's signed hour. No desk has the tip sooner.

**Rejected.** The start of the catch-up is more precise, but a crash can lose it, and a tip that waits for its predecessor has none.

**Test.** `TestRepliesReportAGapThatPrecedesTheirTipInTheLog`.

**Cost.** A gap up to 2 hours older than the tip causes the warning too.
