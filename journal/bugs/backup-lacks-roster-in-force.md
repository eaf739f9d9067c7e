# A backup with a pending roster could not be recovered until its activation

**Found by** an independent test of the operator's tools, on real processes.

**Symptom.** The restored node warned `roster_stale` and `recover` failed, for up to 15 minutes. After `rotate directory`, the node did not start.

**Cause.** A backup had only the newest roster, and neighbors offer no earlier one.

**Fix.** It also has the node's earlier rosters.

**Test.** `TestBackupHasTheRosterInForceWhileAnotherIsPending`.
