# A revoked desk with a cancelled pending key answers 429 after a restart

**Open. Found by** a review of [the earlier fix](bug-pending-key-hides-revocation.md), and then shown on real processes in 2 of 2 runs.

**Symptom.** If it restarts while the service is down, it warns `key_pending` instead of `revoked`, and answers 429 instead of 403. The members still shut it out.

**Cause.** Only the service knows whether a pending key will end the revocation, and its refusal is kept in memory.

**Why it is not fixed.** A desk that has not reached the service since the cancellation has the same files as one that returns by `revoke`, `rotate` and `join`,
whose right answer is 429. So no fix covers that case. Storing the refusal would cover a desk that has had one. That needs a new file beside the key, and was not tried.

**Test.** The last check of `TestRefusalOfThePendingKeyOutlastsAnOutageOfTheService` is expected to fail, and so is
`test/repro/commands/pending_key_hides_revocation.py` with `--restart`.
