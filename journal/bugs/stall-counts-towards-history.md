# The floor passed a tip before its acceptance

**Found by** a review of the core, in 38 of 1,297 random schedules.

**Symptom.** With a history of 54 s, a tip's replication was signed at 140.6 s, the floor passed it at 141.6 s, and its sender accepted it at 141.8 s.

**Cause.** A tip's age counted from the time of the checkpoint that declared it replicated. After a stall, that checkpoint is signed much later.

**Fix.** The age counts from at most 5 s before that checkpoint is itself replicated. This changes the sequencer's results, and a directory that replays its log after an upgrade must compute the same checkpoints. A spare bit of the reports therefore switches the rule on, once all directories have it.

[A step of network time](floor-passes-within-the-history.md) needed a second rule.

**Test.** `TestStallDoesNotCountTowardsTheHistory`.

**Cost.** Relays keep those tips for as much longer as the stall has lasted. A corrupt directory can clear the bit, and so restore the earlier rule.
