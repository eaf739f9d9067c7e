# One `send` broadcast twice after an outage of its connection

**Found.** By an independent test of the clients. The answer to the POST was lost, a tunnel stayed down for 140 s, and `send`
exited with 0 after two broadcasts.

**Cause.** The node erases an accepted key after 2 minutes, and takes an erased key for a new one. `StoreSubmission` measured
its guard from the latest attempt, also one that never reached the node.

**Rejected.** A deadline in the client alone. A tunnel or a paused process can hold a request that was sent in time, the
first one included, and hand it over minutes later. It would also end the wait through a long restart.

**Fix.** The status has an `idempotency_stamp`: the host's time and the log's end cursor. Clients read it before the first
request and send it with each. The node stores a new broadcast only within 60 s of the stamp, and checks that under the lock
that also guards the erasure. Up to 110 s, an absent key proves that nothing was stored (`submission_expired`). Later, or if
the cursor shows a lost disk, the answer is `outcome_unknown`. After 110 s by its own clock the client sends only lookups, in
case the node's clock was set back.

**Tests.** `TestRepeatAfterALongOutageCannotStore`, `TestOnlyARecentStampOfThisLogStores`,
`TestRequestAfterItsStoreDeadlineIsALookup`.

**Cost.** One status request per submission. A tip that a node did not store before an outage of over a minute is no longer
stored afterwards: `send` exits with 75, or with 3 after 110 s.
