# A node that said it refused tips stored them

**Found.** By an independent test of the clients. With only the log's disk full, the status was not ready, but a POST got
202.

**Cause.** Only the status knew of the log's write error.

**Fix.** While that error lasts, a submission is a lookup, and an unknown key gets 429.

**Test.** `TestNodeThatCannotWriteItsLogIsBusy`.

**Cost.** Such a node sends no new tip. It could not have confirmed one.
