# The inbox said "No tips yet" although it had muted ones

**Found.** While checking an independent tester's lead about the same words after retention, which no longer held
(`TestInboxDeniesNoDeletedTips`).

**Cause.** The text depended on the list's rows, not on the log.

**Fix.** The end of the list says if it has left out muted tips.

**Test.** `TestInboxDeniesNoMutedTips`.

**Cost.** None.
