# After a cancelled rotation, a transient error left a member "revoked" for good

**Found by** an independent test of the operator's tools.

**Symptom.** A port that was in use for 3 s left the node answering 403, with a stored tip unsent.

**Cause.** While a pending key existed, any error of the node became an endless wait for that key.

**Fix.** The node retries its old key every 5 s, and exits with its error once the operator refuses the pending key. Only a node
without an old key reports that refusal as `revoked`.

**Test.** `TestKeyChanges/CancelledKeyHidesNoError`.

**Cost.** None. The refused key is kept, and the status goes on naming it.
