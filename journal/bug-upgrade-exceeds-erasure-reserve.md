# Partly open: after an upgrade on a full disk, the outbox did not fit its reserve

An independent test found this regression of [version 5](bug-earlier-gap-fails-tips-after-step.md). A desk with 400 records could erase nothing.

**Cause.** Each record grew by 16 bytes, although those are zero in a final one.

**Fix.** A record's last fields are stored without their trailing zeros, so a final one is smaller than in version 2.

**What remains.** The second release reserves no space, so a desk whose disk has filled under it can erase nothing until it has room.
The script shows that with that release as its earlier program. Overwriting the outbox in place needs no space, but a crash could then lose its pending tips. No fix was built.

**Tests.** `TestFinalRecordIsNoLargerThanInVersion2` and `clients/upgrade_exceeds_erasure_reserve`, whose earlier program must write version 4.
Expected failure: `TestErasureAfterAnUpgradeNeedsNoFreeSpace`.
