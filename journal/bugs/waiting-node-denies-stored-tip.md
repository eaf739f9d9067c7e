# A node that waited for its new key denied a stored tip

**Found.** By an independent test of the commands. A repeated `send` exited with 75 for a tip that was then delivered, and
waiting clients gave up.

**Cause.** A node that cannot run with its old key answered every request as busy, which means "not stored", without having
opened its outbox.

**Fix.** If the desk has run before, a request with an idempotency key and a lookup by ID get 503. `StoreSubmission` still
reports busy for a key that it has just drawn. `Follow` waits while the node is busy.

**Tests.** `TestWaitingNodeDeniesNoStoredBroadcast`, `TestFollowReturnsRefusal`.

**Cost.** At such a node, `send --idempotency-key` waits until its timeout, also for a new key.
