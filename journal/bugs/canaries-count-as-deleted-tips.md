# A retention gap counted canaries as deleted tips

**Found.** By an independent test on real processes.

**Cause and fix.** They are in [the shared account](canaries-cause-false-gap.md).

**Test.** `TestRetentionGapCountsNoHiddenMessage`.
