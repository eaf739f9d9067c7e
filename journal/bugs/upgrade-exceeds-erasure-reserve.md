# After an upgrade on a full disk, the outbox did not fit its reserve

An independent test found this regression of [version 5](earlier-gap-fails-tips-after-step.md). A desk with 400 records could erase nothing.

**Cause.** Each record grew by 16 bytes, although those are zero in a final one.

**Fix.** A record's last fields are stored without their trailing zeros, so a final one is smaller than in version 2.

**Second fix.** The second release reserves no space, so a desk whose disk had filled under it could still erase nothing. The node now overwrites such an outbox in place.
It first copies the channels and pending tips into the padding at the file's end, so a crash at any step keeps them. The outbox then counts as restored, which ends its channels.
With that release as its earlier program, the script failed before the change and passed after it.

**Rejected, without building.** A plain overwrite can lose pending tips in a crash. A refusal to start erases nothing either. Deleting a segment of the log takes tips from readers, and the second release's log has no reserve to lend.

**Third fix.** That copy must fit the padding, which is at least 14 KB in the second release and absent in the first. Otherwise nothing moves: each erased entry gets a tombstone of one byte, and after a sync is zeroed.
No other change is stored, so a start before the next whole write counts as a restoration, which ends the channels and forgets the sealed receipts. A full copy-on-write file system refuses any overwrite.

**Tests.** `TestFinalRecordIsNoLargerThanInVersion2`, `TestErasureAfterAnUpgradeNeedsNoFreeSpace`, `TestPowerFailuresDuringAnOverwriteLoseNoPendingTip` and `clients/upgrade_exceeds_erasure_reserve`.
For the third fix, `TestErasureAfterAnUpgradeWithManyPendingTips`, and that script with `--pending`.
