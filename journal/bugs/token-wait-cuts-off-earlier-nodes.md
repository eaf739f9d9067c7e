# A wait for tokens cut off desks of the previous release

**Found.** By an independent test on real processes.

**Cause and fix.** They are in [the shared account](issuer-favors-few-desks.md).

**Test.** `TestTokenWaitSetsNoFlagThatEarlierReleasesReject`.
