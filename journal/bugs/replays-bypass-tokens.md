# Replays with their original tokens bypassed the rationing

**Found by** reading the pool, in an independent test.

**Symptom.** Nodes pool the repeat of a tip below the floor, so that its sender can learn of its listing. A token stays valid for its own tip. A member that had recorded tips with tokens could therefore put them into every pool
again 5 s after each verdict, at the rate of the intake and without a token of its own.

**Fix.** While tokens are enforced, a pool holds at most 64 tips that its node had delivered before the floor. Without enforcement, a replay costs and counts as much as a new tip.

**Rejected.** Refusing a token after its first verdict: a sender that has missed that verdict repeats its tip with the same token.

**Test.** `TestReplaysWithTheirOriginalTokensTakeLittleOfThePool`.

**Cost.** During such a replay, the sender of a tip that was delivered long ago may get no verdict on its repeat. A node without those tips' keys does not recognize them, but its neighbors pass few of them on.
