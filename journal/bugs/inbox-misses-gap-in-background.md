# A hidden tab announced no gap

**Found.** By an independent test on real processes.

**Cause and fix.** They are in [the shared account](inbox-misses-gap-notices.md).

**Test.** `TestInboxAnnouncesEveryGapInEveryView`.
