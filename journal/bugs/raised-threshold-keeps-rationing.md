# Raising `max_broadcast_rate` did not end the rationing

**Found by** an independent reading of the code.

**Cause.** Enforcement hides a flood, so it ends only by a timeout of up to 16 minutes. The directories kept that timeout, and its doubling, after the operator had raised the threshold above the load.

**Fix.** A checkpoint that adopts a higher threshold forgets the earlier floods. That changes what the directories compute from their log, so it applies only once all that report know the rule.

**Test.** `TestRaisedThresholdEndsTokenModeOnceAllDirectoriesKnowThatRule`.

**Cost.** A flood that is above the new threshold too gets the grace period of a first one again. A report uses one more bit.
