# A revocation could take 2 s longer than twice the activation delay

**Found by** an independent test of the operator's tools.

**Symptom.** Just after a publication, it took 42 s where 40 s are promised.

**Cause.** Both activations were rounded up to a round, and a margin of 1 s and a poll lay between them.

**Fix.** The second roster's delay shrinks by the excess, but by at most half, and by at most 10 s with the default delays.

**Test.** `TestRevocationTakesEffectWithinTwoDelays/pending_roster`.

**Cost.** Such a roster has about 3 s less to spread. Very short delays needed [a further fix](short-delay-exceeds-revocation-deadline.md).
