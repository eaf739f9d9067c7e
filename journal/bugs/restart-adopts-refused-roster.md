# A restart adopted a roster that the running desk had refused

**Found by** an independent test of the operator's fixes, by reading.

**Symptom.** A desk started from any signed `roster_file` with the same or a higher serial, even one that undid a revocation or changed a
fixed parameter.

**Cause.** `fetchNewerRoster` and the start compared only serials.

**Fix.** Both apply `CheckUpdate`. A desk removes a conflicting `roster_file` at its start, and writes the roster in force there.

**Test.** `TestRefusedRosterIsNeitherFetchedNorUsedAtAStart`. `TestRestorationUndoesNoRevocation/OutdatedRostersBeforeANewSigningKey` restarts such a desk.

**Cost.** To move a desk to a conflicting roster on purpose, its `data/rosters` has to be deleted.
