# Open: nothing records the tips of an epoch that no disk has

**Found by** an independent test of [the fix for a forgotten epoch](forgotten-epoch-hides-loss.md).

**Symptom.** Three of four directories are down and get replaced, and a tip is accepted. All other relays and the operator's host lose their disks, and the three return. After the restoration of an earlier backup and `appoint`, no desk has the tip or a gap.

**Cause.** No remaining disk has the later epoch.

**Why it stays.** The remaining disks have the same bytes as if the operator had appointed nobody, in which case nothing is lost. No node can tell the two histories apart, so a fix would have to give a gap in both.
The old chain has resumed before `appoint` runs, and that command sees only that the relays have restarted since the backup, as after any upgrade. The guide advises a backup after each appointment, which keeps the record.

**Test.** `TestEpochThatNoDiskHasGivesAGap` is expected to fail.
