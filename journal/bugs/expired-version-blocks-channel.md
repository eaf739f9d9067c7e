# An expired version of a predecessor kept a returning desk from an accepted tip

An independent test of [renewal](withheld-tip-fails-before-expiry.md) found this regression.

**Cause.** The tip referred to a renewed predecessor, of which the relays had the first version. They offered that, the desk rejected it as expired, and the repair never ended.

**Fix.** A relay answers "removed" if it has only another version and that has expired. The desk then skips it with a gap.

**Tests.** `TestPredecessorOfWhichNeighborsHaveOnlyAnExpiredVersionIsSkipped` and `TestAcceptedTipReachesEveryDesk/DeliveredVersionOfThePredecessorHasExpired`.
