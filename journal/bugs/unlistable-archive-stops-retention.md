# An archive that could not be listed stopped retention silently

Found by an independent test of the clients' fixes, on real processes. The new archive of amendments caused it.

**Cause.** Retention waits until removed amendments are archived. That was repeated for ever without a report, so the log grew until the disk was full.

**Fix.** The error is a failure of the storage, which the node logs and shows as `storage_failed`. Retention still waits for the repair, because it would otherwise erase retractions.

**Test.** `TestArchiveThatStopsRetentionIsReported`.
