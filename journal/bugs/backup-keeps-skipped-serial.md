# A backup from during a recovery made `recover` adopt a thief's roster

**Found by** an independent test of the operator's tools.

**Symptom.** The backup was made between `rotate-signing-key` and `recover`. The documented recovery from a theft of its key kept the desk
that the thief had admitted.

**Cause.** All serials after the first skipped one counted as those of unknown, newer keys, including the range of the backup's own key.

**Fix.** The registry lists the keys that it has held since. Clearing the serial at a restoration would not cover a snapshot.

**Test.** `TestCopyFromDuringARecoveryUndoesTheRostersOfItsOwnKey`.

**Cost.** None.
