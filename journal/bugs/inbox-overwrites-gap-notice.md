# A gap replaced the notice of an earlier one

**Found.** By an independent test on real processes.

**Cause and fix.** They are in [the shared account](inbox-misses-gap-notices.md).

**Test.** `TestInboxAnnouncesEveryGapInEveryView`.
