# The backup that `rotate directory` asked for could not reach the network

**Found by** an independent test of the operator's tools.

**Symptom.** Its restoration needed a member's rosters.

**Cause.** It had the new key, but no roster that listed it.

**Fix.** `backup` waits for that roster while the service is able to publish, and otherwise fails without writing anything.

**Test.** `TestBackupHasARosterWithTheDirectorysKey`.

**Cost.** `backup` can wait for one activation delay.
