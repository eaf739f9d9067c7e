# A fast clock's activation is not undone for a new signing key's first roster

**Found by** a review of [the earlier fix](wrong-clock-activates-roster-after-gap.md), and then shown on real processes in 2 of 2 runs.

**Symptom.** A desk starts an hour ahead and without a network while that roster is pending. It warns `roster_stale` and answers 429 for as long as the roster is pending, by default at most 15 minutes.

**Cause.** A node returns to its previous roster only if it has missed no serial, and a new key's serial does not show which one preceded it.

**Fix.** The first roster of a new signing key names the serial before it.

**Test.** `TestPreviousRosterIsInForceBeforeTheFirstOfANewSigningKey`. No independent test has run this fix, and no result on real processes is recorded.
