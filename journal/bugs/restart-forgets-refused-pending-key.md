# A revoked desk with a cancelled pending key answers 429 after a restart

**Found by** a review of [the earlier fix](pending-key-hides-revocation.md), and then shown on real processes in 2 of 2 runs.

**Symptom.** If it restarts while the service is down, it warns `key_pending` instead of `revoked`, and answers 429 instead of 403. The members still shut it out.

**Cause.** Only the service knows whether a pending key will end the revocation, and its refusal is kept in memory.

**Fix.** The refusal is stored beside the key. A desk that has never had one cannot know of it.

**Test.** `TestRefusalOfThePendingKeyOutlastsAnOutageOfTheService`. No independent test has run this fix, and no result on real processes is recorded.
