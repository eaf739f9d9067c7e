# A snapshot of an earlier release revived a cancelled invitation

**Found.** By an independent reading of the operator's tools, and then on real processes. The state directory had been copied with `cp
-a` before the upgrade.

**Cause.** Earlier releases wrote no `registry.stamp`, and a missing one was no sign of a copy.

**Fix.** Without a stamp, a `registry.db` whose birth time is after its modification time counts as a copy. That covers `cp -a`, `rsync
-a` and `tar`. A copy that drops modification times looks like an upgrade in place, and belongs to [the open
bug](snapshot-without-evidence.md). Suspending invitations at every missing stamp would do so at every upgrade.

**Test.** `TestArchivedSnapshotOfAnEarlierReleaseSuspendsInvitations`.
