# Removing a pin wrote its amendment to the archive

Found by an independent test of the clients' fixes, on real processes. The new archive of amendments caused it.

**How it showed.** For a pin from an earlier release or a backup, `pin remove` left the tip's retraction in `archive`, which showed that the desk had pinned it. On a full disk the command failed, because the archive has no reserve.

**Cause.** Every copy that a pin released moved to the archive, unless the log had that amendment.

**Fix.** It moves there only if the log still has its tip, and so needs the status. By reading, that case still needs free space.

**Test.** `TestRemovedPinOfABackupLeavesNoAmendment`.
