# A fast clock's activation is not undone for a new signing key's first roster

**Open. Found by** a review of [the earlier fix](bug-wrong-clock-activates-roster-after-gap.md), and then shown on real processes in 2 of 2 runs.

**Symptom.** A desk starts an hour ahead and without a network while that roster is pending. It warns `roster_stale` and answers 429 for as long as the roster is pending, by default at most 15 minutes.

**Cause.** A node returns to its previous roster only if it has missed no serial, and a new key's serial does not show which one preceded it.

**Why it is not fixed.** A node that has missed a roster would return to pools that nobody else uses, and its trees would name it as their sender. That is worse than the wait.
A roster would have to name its predecessor, which changes its format and was not tried.

**Test.** `TestPreviousRosterIsInForceBeforeTheFirstOfANewSigningKey` is expected to fail, and so is
`test/repro/commands/wrong_clock_activates_roster_after_gap.py` with `--rotate`.
