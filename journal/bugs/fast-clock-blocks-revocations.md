# One start with a fast clock blocked all revocations for hours

**Found by** an independent test of the operator's tools.

**Symptom.** A service that started 8 hours ahead and without its network signed a roster for that time. Every later change waited
for it.

**Cause.** After 30 s the service published by the host's clock, and then trusted that activation time across restarts.

**Fix.** The service [publishes only after it has reached the network](snapshot-undoes-revocation.md), and then carries
network time forward on the monotonic clock. It replaces a pending roster that takes effect later than a new one would. Nodes that
wait for their key keep looking for such a replacement.

**Test.** `TestRevocationTakesEffectWithinTwoDelays/postdated_roster`.

**Cost.** A restart with a shorter `--activation-delay` also replaces the pending roster.
