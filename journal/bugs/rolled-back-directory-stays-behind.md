# A rolled-back directory never caught up, and said that it had

**Found by** an independent test of the libraries' use.

**Symptom.** After a rollback and 6 s of downtime, a follower stored no entry for a minute, and warned that it had caught up. Any directory could also cause that warning with a false heartbeat.

**Cause.** The follower raised its term and answered nothing. The leader had paused its appends, and so never learned that term. The warning was set by the heartbeat itself.

**Fix.** The follower answers the heartbeat from its new term. It warns once it has applied the entry in question, and only if that entry is as old as the claim. A corrupt leader can still make a claim that fits, so the warning names its source.

**Test.** `TestRolledBackFollowerCatchesUpAfterAnOutage` and `TestFalseCommitIndexIsNoRollback`.

**Cost.** None.
