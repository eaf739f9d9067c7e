# A backup with a pending roster could not be recovered until its activation

**Found by** an independent test of the operator's tools, on real processes.

**Symptom.** The restored node warned `roster_stale` and `recover` failed, for up to 15 minutes. After `rotate directory`, the node did not start.

**Cause.** A backup had only the newest roster, and neighbors offer no earlier one.

**Fix.** It also has the node's earlier rosters.

**Test.** `TestBackupHasTheRosterInForceWhileAnotherIsPending`.

**Second form.** An independent test of the fix found that with another `data_dir`, `recover` still waited: the backup has those rosters in the default directory, but its `node.toml` keeps the setting.
A restored service now copies them to the configured directory. Resetting `data_dir` in the backup would have moved the log to the wrong disk, and left a surviving `directory.db` behind.

**Tests.** `TestRestoredNodeFindsTheRosterInForceInAnotherDataDirectory` and `TestDocumentedProceduresRestoreTheNetwork/BackupWithAnotherDataDirectory`.
