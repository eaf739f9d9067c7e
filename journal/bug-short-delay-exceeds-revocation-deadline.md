# With a very short activation delay, a revocation can take longer than two delays

**Found by** a review of the fixes, by reading. **Open**.

**Symptom.** With a delay under 8 s or under eight rounds, it takes up to 2 s and two rounds more. The defaults are not affected.

**Cause.** [The second roster's delay](bug-revocation-exceeds-deadline.md) has no room to shrink.

**Fix.** None. A roster that has under 3 s to spread makes nodes stale, so that they refuse tips.

**Test.** `TestRevocationTakesEffectWithinTwoOfTheShortestDelays`, as an expected failure.

**Cost.** None.
