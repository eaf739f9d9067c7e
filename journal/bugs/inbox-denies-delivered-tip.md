# The inbox said "Not sent" for a delivered tip

**Found.** By an independent test on real processes.

**Cause and fix.** They are in [the shared account](inbox-resend-duplicates-tip.md).

**Test.** `TestInboxSettlesAnUnknownOutcomeWithoutASecondBroadcast`.
