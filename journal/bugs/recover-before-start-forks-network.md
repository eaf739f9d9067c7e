# `recover` succeeded without the network if the backup predated the first roster

**Found by** an independent test of the operator's tools.

**Symptom.** `revoke` had no effect, and three new desks formed a second network under the same operator key.

**Cause.** Serial 0 in a backup was taken to mean that the network has not started.

**Fix.** Without a roster, `recover` requires `--roster`, or the confirmation `--no-network`.

**Test.** `TestBackupWithoutARosterIsNotRecoveredAlone`.

**Cost.** One new flag.
