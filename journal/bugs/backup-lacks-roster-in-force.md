# A backup with a pending roster could not be recovered until its activation

**Found by** an independent test of the operator's tools, on real processes.

**Symptom.** The restored node warned `roster_stale` and `recover` failed, for up to 15 minutes. After `rotate directory`, the node did not start.

**Cause.** A backup had only the newest roster, and neighbors offer no earlier one.

**Fix.** It also has the node's earlier rosters.

**Test.** `TestBackupHasTheRosterInForceWhileAnotherIsPending`.

**Open.** An independent test of the fix found another form on real processes, which no test covers yet. With another `data_dir`, `recover` still waits for the activation: the backup has those rosters in the default directory, but its `node.toml` keeps the setting.
